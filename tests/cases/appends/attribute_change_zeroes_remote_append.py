"""One locked store to a mapped header and an fchmod replace B's synced append with zeros (P1)."""

import ctypes
import fcntl
import os
from collections.abc import Callable

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

HEADER_SIZE = 100
RECORD = b"b" * 1000
CALLS = {
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o644),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 8192),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 8192),
}


def count_zeroed_bytes(path_a: str, path_b: str, make_call: Callable[[int], None]) -> int:
    """The control updates the kernel's size before the store."""
    write_file(path_a, b"h" * HEADER_SIZE)
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, HEADER_SIZE)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, HEADER_SIZE, 0)
    with open(path_b, "ab", buffering=0) as file:
        file.write(RECORD)
        os.fsync(file)
    if IS_CONTROL:
        os.fstat(descriptor)
    ctypes.memmove(address, b"done", 4)
    make_call(descriptor)
    LIBC.munmap(address, HEADER_SIZE)
    os.close(descriptor)
    return read_file(path_b)[HEADER_SIZE:HEADER_SIZE + len(RECORD)].count(0)


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        zero_counts = {
            name: [count_zeroed_bytes(f"{mount_a}/{name}{index}", f"{mount_b}/{name}{index}", call)
                   for index in range(5)] for name, call in CALLS.items()}
    print(f"zero_counts={zero_counts}")
    assert_correct(not any(map(any, zero_counts.values())))


if __name__ == "__main__":
    run_and_exit(run_case)
