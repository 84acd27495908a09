"""On one mount, zeros replace appended and synced records while one process stores to the mapped
header of the file, and another reads it or starts its writeback (P1, P4).
"""

import ctypes
import multiprocessing
import os
from collections.abc import Callable
from multiprocessing.synchronize import Event

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

HEADER_SIZE = 8
RECORD = b"r" * 40
RECORD_COUNT = 100
POLL_SECONDS = 0.0002
SYNC_FILE_RANGE_WRITE = 2
CALLS: dict[str, Callable[[int], object]] = {
    "pread": lambda descriptor: os.pread(descriptor, 4096, 0),
    "syncfs": LIBC.syncfs,
    "sync_file_range": lambda descriptor: LIBC.sync_file_range(
        descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE),
    "fadvise": lambda descriptor: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED),
}


def update_header(path: str, stop_requested: Event) -> None:
    """The control only loads."""
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, HEADER_SIZE)
    update_count = 0
    while not stop_requested.wait(POLL_SECONDS):
        update_count += 1
        if IS_CONTROL:
            ctypes.string_at(address, HEADER_SIZE)
        else:
            ctypes.memmove(address, b"%08d" % update_count, HEADER_SIZE)
    LIBC.munmap(address, HEADER_SIZE)
    os.close(descriptor)


def poll_file(path: str, stop_requested: Event, make_call: Callable[[int], object]) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while not stop_requested.wait(POLL_SECONDS):
        make_call(descriptor)


def count_lost_records(path: str, make_call: Callable[[int], object]) -> int:
    write_file(path, b"0" * HEADER_SIZE)
    stop_requested = multiprocessing.Event()
    processes = [multiprocessing.Process(target=update_header, args=(path, stop_requested)),
                 multiprocessing.Process(target=poll_file, args=(path, stop_requested, make_call))]
    for process in processes:
        process.start()
    with open(path, "ab", buffering=0) as file:
        for _ in range(RECORD_COUNT):
            assert file.write(RECORD) == len(RECORD)
            os.fsync(file)
    stop_requested.set()
    for process in processes:
        process.join()
        assert process.exitcode == 0, f"exit_code={process.exitcode}"
    return RECORD_COUNT - read_file(path).count(RECORD)


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        lost_counts = {name: [count_lost_records(f"{mount}/{name}{index}", call)
                              for index in range(2)] for name, call in CALLS.items()}
    print(f"lost_counts={lost_counts}")
    assert_correct(not any(map(any, lost_counts.values())))


if __name__ == "__main__":
    run_and_exit(run_case)
