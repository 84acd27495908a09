"""Before Linux 6.6, a direct read returns the bytes from before a store to a mapping.

One thread on one mount stores a counter and reads it with pread, through a descriptor that has
O_DIRECT or O_APPEND. It needs a real old kernel. The control calls msync before each read.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_mounts

MS_SYNC = 4
FILE_SIZE = 4 * KIB
ROUND_COUNT = 30


def count_stale_reads(path: str, read_flags: int) -> int:
    write_file(path, bytes(FILE_SIZE))
    descriptor = os.open(path, os.O_RDWR)
    reader = os.open(path, read_flags)
    address = map_shared(descriptor, FILE_SIZE)
    stale_count = 0
    for round_index in range(ROUND_COUNT):
        expected_data = b"%08d" % round_index
        ctypes.memmove(address, expected_data, len(expected_data))
        if IS_CONTROL:
            assert LIBC.msync(address, FILE_SIZE, MS_SYNC) == 0
        stale_count += os.pread(reader, len(expected_data), 0) != expected_data
    LIBC.munmap(address, FILE_SIZE)
    os.close(reader)
    os.close(descriptor)
    return stale_count


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        plain_count = count_stale_reads(mount + "/plain", os.O_RDONLY)
        direct_count = count_stale_reads(mount + "/direct", os.O_RDONLY | os.O_DIRECT)
        append_count = count_stale_reads(mount + "/append", os.O_RDWR | os.O_APPEND)
    print(f"stale reads of {ROUND_COUNT}: {plain_count=} {direct_count=} {append_count=}")
    assert_correct(plain_count + direct_count + append_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
