"""A mkdir succeeds, or another mount sees it, while the replicas reach no block server. A rollback
of two replicas then loses it (P2).
"""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from case_replicas import copy_majority, insert_watermark_proxies, roll_back_majority
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD


def run_case() -> None:
    """--control keeps the block servers reachable."""
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        proxies = insert_watermark_proxies(cluster)
        if not IS_CONTROL:
            proxies.set_policy(BLACK_HOLE)
        copy_majority(cluster)
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit((a / "shot").mkdir),
                     executor.submit(wait_until, (b / "shot").exists, "the name appeared")]
            if not wait(calls, timeout=3, return_when=FIRST_COMPLETED).done:
                print("the calls wait for the watermark")
                proxies.set_policy(FORWARD)
            for call in calls:
                call.result()
        roll_back_majority(cluster)
        # The intact replica takes longer to boot.
        time.sleep(2)
        cluster.start_process(cluster.get_names("metadata-")[2])
        cluster.wait_until_writable(1)
        assert_correct((b / "shot").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
