"""A file's only writer loses mapped stores with EIO if another file's pages load during ftruncate.

One mount and no fault. The job edits its file through a mapping and
shortens it, while other processes read a large cache file through O_RDWR mappings. In the control,
they open the cache read-only.
"""

import ctypes
import mmap
import multiprocessing
import os
import time

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

OLD_SIZE, NEW_SIZE = 4000, 3000
CACHE_SIZE = 16 * MIB
READER_COUNT = 2
DURATION_SECONDS = 3


def read_cache(path: str, end_time: float) -> None:
    mode, access = ("rb", mmap.ACCESS_READ) if IS_CONTROL else ("r+b", mmap.ACCESS_WRITE)
    while time.monotonic() < end_time:
        with open(path, mode) as file, mmap.mmap(file.fileno(), 0, access=access) as cache:
            cache[::mmap.PAGESIZE]


def edit_file(path: str) -> str:
    write_file(path, b"o" * OLD_SIZE)
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, OLD_SIZE)
    ctypes.memset(address, ord("n"), NEW_SIZE)
    os.ftruncate(descriptor, NEW_SIZE)
    LIBC.munmap(address, OLD_SIZE)
    return try_call(os.close, descriptor)


def run_case() -> None:
    with start_mounts("--size", "1G", mount_count=1, memory_limit="32MiB") as (_, mount):
        cache_paths = [f"{mount}/cache-{index}" for index in range(READER_COUNT)]
        for path in cache_paths:
            write_file(path, b"c" * CACHE_SIZE)
        end_time = time.monotonic() + DURATION_SECONDS
        readers = [multiprocessing.Process(target=read_cache, args=(path, end_time))
                   for path in cache_paths]
        for reader in readers:
            reader.start()
        close_results, loss_count = [], 0
        while time.monotonic() < end_time:
            close_results.append(edit_file(mount + "/scene"))
            loss_count += read_file(mount + "/scene") != b"n" * NEW_SIZE
        for reader in readers:
            reader.join()
    print(f"edit_count={len(close_results)} {loss_count=} {set(close_results)=}")
    assert_correct(loss_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
