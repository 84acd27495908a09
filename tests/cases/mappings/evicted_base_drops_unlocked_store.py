"""A mapped store is dropped if its page's base copy was evicted, and another mount wrote the page.

The load then returns the old bytes, and only msync reports it. The control has no eviction.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

MS_SYNC = 4


def run_case() -> None:
    with start_mounts("--size", "256M", memory_limit="32MiB") as (_, mount_a, mount_b):
        write_file(mount_a + "/table", b"." * 100)
        write_file(mount_a + "/other", bytes(2 * MIB))
        descriptors = [os.open(mount_a + name, os.O_RDWR) for name in ("/table", "/other")]
        address, other_address = (map_shared(descriptor, 2 * MIB) for descriptor in descriptors)
        ctypes.string_at(address, 1)
        if not IS_CONTROL:
            ctypes.string_at(other_address, 2 * MIB)
        with open(mount_b + "/table", "r+b") as file:
            os.pwrite(file.fileno(), b"B", 50)
        ctypes.memmove(address, b"A", 1)
        os.fstat(descriptors[0])
        loaded = ctypes.string_at(address, 1)
        msync_result = LIBC.msync(address, 100, MS_SYNC)
        for mapping, descriptor in zip((address, other_address), descriptors):
            LIBC.munmap(mapping, 2 * MIB)
            LIBC.close(descriptor)
    print(f"{loaded=} {msync_result=}")
    assert_correct(loaded == b"A")
    assert_correct(msync_result == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
