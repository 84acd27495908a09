"""While every replica's disk stalls, the close of a file with a record lock waits for twice
operation_timeout.
"""

import fcntl
import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

TIMEOUT_SECONDS = 7


def run_case():
    """--control takes no lock."""
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout=f"{TIMEOUT_SECONDS}s")
        names = cluster.get_names("metadata-")
        cluster.enable_disk_stalls(*names)
        cluster.wait_until_writable(0)
        descriptor = os.open(cluster.get_mount_path(0) / "file", os.O_CREAT | os.O_RDWR)
        if not IS_CONTROL:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b"data")
        with cluster.stall_disks(*names):
            start_time = time.monotonic()
            outcome = try_call(os.close, descriptor)
            seconds = time.monotonic() - start_time
        print(f"close: {outcome} after {seconds:.1f} s")
        assert_correct(seconds <= TIMEOUT_SECONDS + 2)


if __name__ == "__main__":
    run_and_exit(run_case)
