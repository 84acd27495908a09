"""As failed_close_precedes_remote_rename, but the leader changes before the rename. The new one
does not know of the failed close.

--control keeps the leader.
"""

import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import HOLD

OPEN_BUG = "J8"


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.set_timers(operation_timeout="8s")
        network = cluster.insert_proxies([0])
        root, other_root = cluster.get_mount_paths()
        cluster.run_command("transfer-leadership", "metadata-0")
        job = FileAgent(cluster)
        job.run_call("close", job.create_file(root / "first", "grant", KIB))
        descriptor = job.run_call("open", root / "temporary", os.O_WRONLY | os.O_CREAT)
        network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "new", KIB)
        assert job.try_call("close", descriptor).error_number
        assert not can_replace_frame(other_root / "temporary")
        if not IS_CONTROL:
            cluster.run_command("transfer-leadership", "metadata-1")
        is_replaced = can_replace_frame(other_root / "temporary")
        cluster.kill("mount-0")
        assert_correct(not is_replaced)


if __name__ == "__main__":
    run_and_exit(run_case)
