"""The late RELEASE of a closed descriptor drops the next descriptor's flock, so two mounts hold
LOCK_EX.
"""

import contextlib
import fcntl
import os
import time

from c_library import LIBC
from case_calls import map_shared
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


PAGE_SIZE = 4096
ROUND_COUNT = 50


def run_case():
    """The control leaves out the uncommitted write, for which RELEASE and the new lock
    both wait.
    """
    violation_count = 0
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        writer = os.open(mount_a + "/file", os.O_RDWR | os.O_CREAT)
        os.write(writer, bytes(PAGE_SIZE))
        competitor = os.open(mount_b + "/file", os.O_RDWR)
        for _ in range(ROUND_COUNT):
            first = os.open(mount_a + "/file", os.O_RDWR)
            fcntl.flock(first, fcntl.LOCK_EX)
            address = map_shared(first, PAGE_SIZE)
            os.close(first)
            if not IS_CONTROL:
                os.pwrite(writer, b"update", 0)
            LIBC.munmap(address, PAGE_SIZE)

            # The kernel reuses the freed struct file, whose address is the lock owner.
            second = os.open(mount_a + "/file", os.O_RDWR)
            fcntl.flock(second, fcntl.LOCK_EX)
            time.sleep(0.02)
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(competitor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                violation_count += 1
                fcntl.flock(competitor, fcntl.LOCK_UN)
            os.close(second)
        os.close(competitor)
        os.close(writer)
    print(f"rounds in which A and B both held LOCK_EX: {violation_count} of {ROUND_COUNT}")
    assert_correct(violation_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
