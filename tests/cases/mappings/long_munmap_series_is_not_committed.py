"""After 128 quick calls, munmap returns before its commit, so a crash loses its stores."""

import ctypes
import mmap
import os
import signal

from c_library import LIBC
from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

PAGE_COUNT = 200


def run_case():
    """The control unmaps the pages in descending order."""
    with start_mounts("--size", "256M") as (directory, a, b):
        daemon_id = int(read_file(directory + "/run/mount-0.pid"))
        descriptor = os.open(a + "/tiles", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, PAGE_COUNT * mmap.PAGESIZE)
        addresses = [LIBC.mmap(None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE,
                               mmap.MAP_SHARED, descriptor, index * mmap.PAGESIZE)
                     for index in sorted(range(PAGE_COUNT), reverse=IS_CONTROL)]
        os.close(descriptor)
        for address in addresses:
            ctypes.string_at(address, 1)
        for address in addresses:
            ctypes.memset(address, 1, 1)
            assert LIBC.munmap(address, mmap.PAGESIZE) == 0
        os.kill(daemon_id, signal.SIGKILL)
        store_count = read_file(b + "/tiles").count(1)
    print(f"stores that survive the crash: {store_count} of {PAGE_COUNT}")
    assert_correct(store_count >= PAGE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
