"""Zeros replace bytes that B has synced, although each mount locks every byte that it uses (P1).

A updates a mapped header before and after it writes its own slot, which extends the file.
"""

import ctypes
import fcntl
import os

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

HEADER_SIZE = 100
SLOT_SIZE = 8000
SLOT_B_OFFSET = HEADER_SIZE
SLOT_A_OFFSET = HEADER_SIZE + SLOT_SIZE
MS_SYNC = 4


def update_header(address: int, state: bytes) -> None:
    ctypes.memmove(address, state, len(state))
    assert LIBC.msync(address, HEADER_SIZE, MS_SYNC) == 0


def count_zeroed_bytes(path_a: str, path_b: str, path_c: str) -> int:
    """The control leaves out the first update of the header."""
    write_file(path_a, b"h" * HEADER_SIZE)
    descriptor_a = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor_a, HEADER_SIZE)
    fcntl.lockf(descriptor_a, fcntl.LOCK_EX, HEADER_SIZE, 0)
    fcntl.lockf(descriptor_a, fcntl.LOCK_EX, SLOT_SIZE, SLOT_A_OFFSET)

    descriptor_b = os.open(path_b, os.O_WRONLY)
    fcntl.lockf(descriptor_b, fcntl.LOCK_EX, SLOT_SIZE, SLOT_B_OFFSET)
    os.pwrite(descriptor_b, b"b" * SLOT_SIZE, SLOT_B_OFFSET)
    os.fsync(descriptor_b)
    os.close(descriptor_b)

    if not IS_CONTROL:
        update_header(address, b"busy")
    os.pwrite(descriptor_a, b"a" * SLOT_SIZE, SLOT_A_OFFSET)
    update_header(address, b"done")
    LIBC.munmap(address, HEADER_SIZE)
    os.close(descriptor_a)
    return read_file(path_c).count(0)


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=3) as (_, *mounts):
        zero_counts = [count_zeroed_bytes(*(f"{mount}/table-{index}" for mount in mounts))
                       for index in range(10)]
    print(f"zero_counts={zero_counts}")
    assert_correct(not any(zero_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
