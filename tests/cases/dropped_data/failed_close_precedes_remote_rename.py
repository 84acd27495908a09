"""A mount cannot reach the array, so the close of a new file fails, which a job's exit ignores. The
mount still renews its lease. Another mount's rename must not replace a good frame with the empty
file, which a restart of the first mount would make permanent.

--control keeps the array reachable.
"""

import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent, generate_data
from scenarios.later_writes import fails_with_eio
from tcp_proxy import HOLD


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.set_timers(operation_timeout="8s")
        network = cluster.insert_proxies([0])
        root, other_root = cluster.get_mount_paths()
        frame_path = other_root / "frame"
        frame_path.write_bytes(b"good frame")
        job = FileAgent(cluster)
        job.run_call("close", job.create_file(root / "first", "grant", KIB))
        descriptor = job.run_call("open", root / "temporary", os.O_WRONLY | os.O_CREAT)
        if not IS_CONTROL:
            network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "new", KIB)
        assert bool(job.try_call("close", descriptor).error_number) != IS_CONTROL
        is_refused = fails_with_eio((other_root / "temporary").rename, frame_path)
        cluster.kill("mount-0")
        data = frame_path.read_bytes()
        print(f"{is_refused=} {len(data)=}")
        assert_correct(data in (b"good frame", generate_data("new", KIB)))


if __name__ == "__main__":
    run_and_exit(run_case)
