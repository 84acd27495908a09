"""Stores to a mapping of a file that has been extended."""

import ctypes
import os
from collections.abc import Callable

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL

HEADER_SIZE = 100
FILE_SIZE = 4096
RECORD = b"A\0\0\0" * 250
MS_SYNC = 4
CALLS: dict[str, Callable[[int], object]] = {
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, FILE_SIZE),
    "pwrite": lambda descriptor: os.pwrite(descriptor, b"x", FILE_SIZE - 1),
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o644),
    "futimens": os.utime,
    "seek_hole": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_HOLE),
}


def count_lost_bytes(path_a: str, path_b: str, make_call: Callable[[int], object],
                     store_bytes: Callable[[int, bytes, int], object] = ctypes.memmove) -> int:
    """The control calls fstat before the store."""
    write_file(path_a, b"h" * HEADER_SIZE)
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, FILE_SIZE)
    with open(path_b, "ab") as file:
        file.write(b"b" * len(RECORD))
    ctypes.string_at(address, HEADER_SIZE)
    make_call(descriptor)
    if IS_CONTROL:
        os.fstat(descriptor)
    store_bytes(address + HEADER_SIZE, RECORD, len(RECORD))
    assert LIBC.msync(address, FILE_SIZE, MS_SYNC) == 0
    LIBC.munmap(address, FILE_SIZE)
    os.close(descriptor)
    return read_file(path_b).count(b"b")
