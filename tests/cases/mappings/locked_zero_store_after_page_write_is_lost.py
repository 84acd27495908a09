"""In baseline mode, a locked and synced store of zeros is lost after a write of its whole page.

The page's volatile bytes outlive its drop, because a whole-page write sends no READ (P1).
"""

import ctypes
import fcntl
import os
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

HEADER_SIZE = 100
PAGE_SIZE = 4096
MS_SYNC = 4


def count_lost_bytes(path_a: str, path_b: str, delay_seconds: float) -> int:
    """The control leaves out the load of the header."""
    write_file(path_a, b"h" * HEADER_SIZE)
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, PAGE_SIZE)
    with open(path_b, "ab") as file:
        file.write(b"b" * (PAGE_SIZE - HEADER_SIZE))
    if not IS_CONTROL:
        ctypes.string_at(address, HEADER_SIZE)
    time.sleep(delay_seconds)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    assert os.fstat(descriptor).st_size == PAGE_SIZE
    os.pwrite(descriptor, b"b" * PAGE_SIZE, 0)
    ctypes.memset(address, 0, PAGE_SIZE)
    assert LIBC.msync(address, PAGE_SIZE, MS_SYNC) == 0
    LIBC.munmap(address, PAGE_SIZE)
    os.close(descriptor)
    return read_file(path_b).count(b"b")


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        lost_counts = [count_lost_bytes(f"{mount_a}/{index}", f"{mount_b}/{index}", delay_seconds)
                       for index, delay_seconds in enumerate((0, 0, 0, 3))]
    print(f"lost_counts={lost_counts}")
    assert_correct(not any(lost_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
