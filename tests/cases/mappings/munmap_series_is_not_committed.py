"""From the ninth munmap of a series on, another mount does not see the stores."""

import ctypes
import mmap
import os

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

PAGE_COUNT = 64


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        descriptor = os.open(a + "/tiles", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, PAGE_COUNT * mmap.PAGESIZE)
        offsets = [index * mmap.PAGESIZE for index in range(PAGE_COUNT)]
        addresses = {offset: LIBC.mmap(None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE,
                                       mmap.MAP_SHARED, descriptor, offset) for offset in offsets}
        os.close(descriptor)
        for address in addresses.values():
            ctypes.string_at(address, 1)
        stale_count = 0
        with open(b + "/tiles", "rb") as file:
            for offset in sorted(offsets, reverse=IS_CONTROL):
                ctypes.memset(addresses[offset], 1, 1)
                assert LIBC.munmap(addresses[offset], mmap.PAGESIZE) == 0
                stale_count += os.pread(file.fileno(), 1, offset) != b"\1"
    print(f"stores that B did not see after their munmap: {stale_count} of {PAGE_COUNT}")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
