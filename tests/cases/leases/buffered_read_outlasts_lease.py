"""Before Linux 6.6, a read that is waiting when the lease lapses waits for up to 60 s more, instead
of failing within one lease period (P3).
"""

import os
import threading
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from fault_cluster import MEMBERSHIP_LEASE_SECONDS
from tcp_proxy import BLACK_HOLE, FORWARD

SIZE = 100 * KIB


def run_case():
    """--control uses the features of Linux 6.6."""
    if not IS_CONTROL:
        os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="256M") as cluster:
        paths = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        write_file(b / "frame", os.urandom(SIZE))
        descriptor = os.open(a / "frame", os.O_RDONLY)
        paths.array.set_policy(BLACK_HOLE)
        thread = threading.Thread(target=try_call, args=(os.pread, descriptor, SIZE, 0))
        thread.start()
        time.sleep(0.3)
        paths.store.set_policy(BLACK_HOLE)
        start_time = time.monotonic()
        thread.join(2 * MEMBERSHIP_LEASE_SECONDS)
        is_waiting = thread.is_alive()
        print(f"after {time.monotonic() - start_time:.1f} s: is_waiting={is_waiting}")
        paths.store.set_policy(FORWARD)
        paths.array.set_policy(FORWARD)
        thread.join()
        try_call(os.close, descriptor)
        assert_correct(not is_waiting)


if __name__ == "__main__":
    run_and_exit(run_case)
