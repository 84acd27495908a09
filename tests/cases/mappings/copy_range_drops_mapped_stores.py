"""copy_file_range discards stores to other bytes of its first and last page, although msync
succeeds (P1).
"""

import mmap
import os
import signal
import time

from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


PAGE_SIZE = 4096
COPY_LENGTH = 100
STORE_COUNT = 1000


def copy_header(source, target):
    """Rewrites the first COPY_LENGTH bytes of `target` every 10 ms."""
    while True:
        os.copy_file_range(source, target, COPY_LENGTH, 0, 0)
        time.sleep(0.01)


def run_case():
    """In the control, the stores go to the next page."""
    first_offset = COPY_LENGTH + (PAGE_SIZE if IS_CONTROL else 0)
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        source = os.open(mount_a + "/header", os.O_RDWR | os.O_CREAT)
        os.write(source, b"h" * COPY_LENGTH)
        target = os.open(mount_a + "/frame", os.O_RDWR | os.O_CREAT)
        os.ftruncate(target, 2 * PAGE_SIZE)
        copier_pid = os.fork()
        if copier_pid == 0:
            try:
                copy_header(source, target)
            finally:
                os._exit(1)
        with mmap.mmap(target, 2 * PAGE_SIZE) as mapping:
            for offset in range(first_offset, first_offset + STORE_COUNT):
                mapping[offset] = 1
                time.sleep(0.001)
            os.kill(copier_pid, signal.SIGKILL)
            os.waitpid(copier_pid, 0)
            mapping.flush()
        os.close(target)
        os.close(source)
        lost_count = read_file(mount_b + "/frame")[first_offset:first_offset + STORE_COUNT].count(
            0
        )
    print(f"stores that are missing on B after msync and close: {lost_count} of {STORE_COUNT}")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
