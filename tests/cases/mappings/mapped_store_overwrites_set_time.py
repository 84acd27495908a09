"""A modification time that futimens sets after stores to a mapping is replaced when the pages are
written.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


PAGE_SIZE = 4096
EXPECTED_TIME = 1_000_000_000
MS_SYNC = 4


def run_case():
    """The control calls msync before futimens."""
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        descriptor = os.open(mount_a + "/copy", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, PAGE_SIZE)
        address = map_shared(descriptor, PAGE_SIZE)
        ctypes.memset(address, 7, PAGE_SIZE)
        if IS_CONTROL:
            LIBC.msync(address, PAGE_SIZE, MS_SYNC)
        os.utime(descriptor, (EXPECTED_TIME, EXPECTED_TIME))
        LIBC.munmap(address, PAGE_SIZE)
        os.close(descriptor)
        actual_time = int(os.stat(mount_b + "/copy").st_mtime)
    print(f"st_mtime={actual_time}, expected {EXPECTED_TIME}")
    assert_correct(actual_time == EXPECTED_TIME)


if __name__ == "__main__":
    run_and_exit(run_case)
