"""A page fault during A's ftruncate or fallocate replaces B's append with zeros (P1)."""

import ctypes
import multiprocessing
import os
import time
from multiprocessing.synchronize import Event

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import assert_correct, run_and_exit, start_mounts

RECORD = b"b" * 1000
FILE_COUNT = 100
EXTENDED_SIZE = 9000


def store_header(address: int, stop_requested: Event) -> None:
    while not stop_requested.wait(0.00005):
        ctypes.memset(address, ord("a"), 1)


def is_record_lost(path_a: str, path_b: str, index: int) -> bool:
    write_file(path_a, b"h")
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, 1)
    with open(path_b, "ab") as file:
        file.write(RECORD)
    stop_requested = multiprocessing.Event()
    process = multiprocessing.Process(target=store_header, args=(address, stop_requested))
    process.start()
    time.sleep(0.0005 * (index % 9))
    if index % 2 == 0:
        os.ftruncate(descriptor, EXTENDED_SIZE)
    else:
        os.posix_fallocate(descriptor, 0, EXTENDED_SIZE)
    time.sleep(0.002)
    stop_requested.set()
    process.join()
    LIBC.munmap(address, 1)
    os.close(descriptor)
    return RECORD not in read_file(path_b)


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        lost_count = sum(is_record_lost(f"{mount_a}/{index}", f"{mount_b}/{index}", index)
                         for index in range(FILE_COUNT))
    print(f"{lost_count=}")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
