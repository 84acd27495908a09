"""A rename of a file whose write lease another mount holds must succeed if nothing was dropped:
while that mount runs, after its pause, while it cannot reach the array, and after its fence.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from harness import wait_until
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import FORWARD, HOLD


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster, ThreadPoolExecutor() as pool:
        network = cluster.insert_proxies([0])
        root, other_root = cluster.get_mount_paths()
        job = FileAgent(cluster)

        def create_leased_file(name: str) -> int:
            descriptor = job.create_file(root / name, "first", KIB)
            # Only the first fsync releases the lease.
            job.run_call("write_data", descriptor, "second", KIB)
            job.run_call("fsync", descriptor)
            return descriptor

        create_leased_file("running")
        assert_correct(can_replace_frame(other_root / "running"))

        descriptor = create_leased_file("cut")
        network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "third", KIB)
        assert_correct(can_replace_frame(other_root / "cut"))
        network.array.set_policy(FORWARD)
        job.run_call("close", descriptor)
        assert_correct(os.stat(other_root / "frame").st_size == 3 * KIB)

        create_leased_file("paused")
        with cluster.pause_processes("mount-0"):
            is_replaced = pool.submit(can_replace_frame, other_root / "paused")
            time.sleep(2)
        assert_correct(is_replaced.result())

        create_leased_file("fenced")
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        wait_until(lambda: can_replace_frame(other_root / "fenced"), "mount-0 has reported")


if __name__ == "__main__":
    run_and_exit(run_case)
