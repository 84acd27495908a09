"""After a failed close, another mount's replacing rename gives EIO only for that file, and only
until its data is committed. A later write lease of the file does not inherit the refusal.
"""

import os

from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent, generate_data
from harness import wait_until
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import FORWARD, HOLD


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.set_timers(operation_timeout="8s")
        network = cluster.insert_proxies([0])
        root, other_root = cluster.get_mount_paths()
        job = FileAgent(cluster)
        open_descriptor = job.create_file(root / "open", "grant", KIB)
        descriptor = job.run_call("open", root / "closed", os.O_WRONLY | os.O_CREAT)
        network.array.set_policy(HOLD)
        job.run_call("write_data", open_descriptor, "open", KIB)
        job.run_call("write_data", descriptor, "new", KIB)
        assert job.try_call("close", descriptor).error_number
        assert_correct(not can_replace_frame(other_root / "closed"))
        assert_correct(can_replace_frame(other_root / "open"))

        network.array.set_policy(FORWARD)
        wait_until(lambda: can_replace_frame(other_root / "closed"), "mount-0 has committed")
        assert_correct((other_root / "frame").read_bytes() == generate_data("new", KIB))

        (root / "frame").rename(root / "reopened")
        descriptor = job.run_call("open", root / "reopened", os.O_WRONLY)
        network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "later", KIB)
        assert_correct(can_replace_frame(other_root / "reopened"))
        network.array.set_policy(FORWARD)


if __name__ == "__main__":
    run_and_exit(run_case)
