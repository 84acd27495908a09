"""If only the leader's replies to the mounts are lost, it hands over too late, and a call on an
idle mount fails with EIO.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import sleep_until
from tcp_proxy import BLACK_HOLE, FORWARD, Direction

MOUNT_COUNT = 3
RENEWAL_SECONDS = 1.5


def run_case():
    """--control loses the requests too."""
    with start_cluster(mounts=MOUNT_COUNT, size="1G") as cluster:
        proxies = cluster.insert_proxies(range(MOUNT_COUNT)).store
        proxy = proxies[cluster.get_names("metadata-").index(cluster.get_leader())]
        time.sleep(RENEWAL_SECONDS)
        # A resumed mount renews at once, and then every RENEWAL_SECONDS. The partition starts
        # shortly before a renewal of mount-0, and shortly after one of the others.
        cluster.pause("mount-0", "mount-1", "mount-2")
        time.sleep(RENEWAL_SECONDS)
        start_time = time.monotonic()
        cluster.resume("mount-0")
        sleep_until(start_time + RENEWAL_SECONDS - 0.2)
        cluster.resume("mount-1", "mount-2")
        sleep_until(start_time + 2 * RENEWAL_SECONDS - 0.1)
        assert not cluster.get_fences()
        proxy.set_policy(BLACK_HOLE, Direction.BOTH if IS_CONTROL else Direction.REPLIES)
        start_time = time.monotonic()
        with ThreadPoolExecutor(MOUNT_COUNT) as executor:
            outcomes = list(
                executor.map(lambda path: try_call(os.utime, path), cluster.get_mount_paths())
            )
        print(f"utime after {time.monotonic() - start_time:.1f} s: {outcomes}")
        proxy.set_policy(FORWARD)
        assert_correct(outcomes == ["ok"] * MOUNT_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
