"""A mount with an accepted write cannot reach the array, and its job is repeated on another mount.
open(O_RDWR | O_TRUNC) then waits for 42 s, although a truncation by path waits only 6 s. It first
requests the exclusive page lease, which the leader does not count as an erasure.

--control opens the file with O_WRONLY.
"""

import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from tcp_proxy import FORWARD, HOLD

MAX_WAIT_SECONDS = 25


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "frame" for mount in cluster.get_mount_paths())
        job = FileAgent(cluster)
        descriptor = job.create_file(path, "synced", KIB)
        network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "accepted", KIB)
        start_time = time.monotonic()
        os.close(os.open(other_path, (os.O_WRONLY if IS_CONTROL else os.O_RDWR) | os.O_TRUNC))
        wait_seconds = time.monotonic() - start_time
        network.array.set_policy(FORWARD)
        print(f"{wait_seconds=:.1f}")
        assert_correct(wait_seconds < MAX_WAIT_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
