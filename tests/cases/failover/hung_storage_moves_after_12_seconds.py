"""If the disk calls of an owner hang, its LUNs move after 12 s instead of 2 s (FO1).

The server reports its path as usable until its last read of the owner record is 10 s old.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, get_owners
from harness import wait_until

OPEN_BUG = "G22"


def run_case():
    """--control makes the disk calls fail instead."""
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s")
        environment = {} if IS_CONTROL else {"STORAGE_QUEUES": "1"}
        flag_path = enable_storage_loss(cluster, "block-0", **environment)
        flag_path.touch()
        start_time = time.monotonic()
        wait_until(lambda: set(get_owners(cluster).values()) == {"block-1"}, "the LUNs moved")
        duration = time.monotonic() - start_time
        flag_path.unlink()
        print(f"the LUNs moved after {duration:.1f} s")
        assert_correct(duration < 7)


if __name__ == "__main__":
    run_and_exit(run_case)
