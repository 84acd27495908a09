"""Zeros replace the record that B has appended and synced after a truncation (P1, P4).

A only stores to the mapped header, which the truncation keeps, and polls the file.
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
RECORD = b"r" * 200
RECORD_COUNT = 3
ROUND_COUNT = 60
SYNC_FILE_RANGE_WRITE = 2
POLL_SECONDS = 0.0002
CALLS: dict[str, Callable[[int], object]] = {
    "fstat": os.fstat,
    "lseek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    "pread": lambda descriptor: os.pread(descriptor, 4096, 0),
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o644),
}


def update_header(path: str, stop_requested: Event) -> None:
    address = map_shared(os.open(path, os.O_RDWR), HEADER_SIZE)
    update_count = 0
    while not stop_requested.wait(POLL_SECONDS):
        update_count += 1
        ctypes.memmove(address, b"%08d" % update_count, HEADER_SIZE)


def poll_file(path: str, stop_requested: Event, make_call: Callable[[int], object]) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while not stop_requested.wait(POLL_SECONDS):
        make_call(descriptor)


def start_writeback(descriptor):
    LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)


def count_lost_records(path_a: str, path_b: str, make_call: Callable[[int], object]) -> int:
    """The control leaves out the truncation."""
    write_file(path_a, b"0" * HEADER_SIZE)
    stop_requested = multiprocessing.Event()
    processes = [
        multiprocessing.Process(target=update_header, args=(path_a, stop_requested)),
        multiprocessing.Process(target=poll_file, args=(path_a, stop_requested, start_writeback)),
        multiprocessing.Process(target=poll_file, args=(path_a, stop_requested, make_call))]
    for process in processes:
        process.start()
    lost_count = 0
    with open(path_b, "ab", buffering=0) as file:
        for _ in range(ROUND_COUNT):
            if not IS_CONTROL:
                file.truncate(HEADER_SIZE)
            for _ in range(RECORD_COUNT):
                file.write(RECORD)
                os.fsync(file)
                os.stat(path_a)
            lost_count += 0 in read_file(path_b)
    stop_requested.set()
    for process in processes:
        process.join()
        assert process.exitcode == 0, f"exit_code={process.exitcode}"
    return lost_count


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        lost_counts = {name: count_lost_records(f"{mount_a}/{name}", f"{mount_b}/{name}", call)
                       for name, call in CALLS.items()}
    print(f"lost_counts={lost_counts}")
    assert_correct(not any(lost_counts.values()))


if __name__ == "__main__":
    run_and_exit(run_case)
