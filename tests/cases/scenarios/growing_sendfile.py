"""Transfers by sendfile of a file that grows."""

import ctypes
import multiprocessing
import os
from multiprocessing.synchronize import Event

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL

HEADER_SIZE = 8
RECORD = b"r" * 40
RECORD_COUNT = 50
POLL_SECONDS = 0.0002
SYNC_FILE_RANGE_WRITE = 2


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
        LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)


def send_file(path: str, stop_requested: Event, wrong_count: ctypes.c_int) -> None:
    source, target = os.open(path, os.O_RDONLY), os.memfd_create("target")
    while not stop_requested.wait(POLL_SECONDS):
        os.lseek(target, 0, os.SEEK_SET)
        wrong_count.value += 0 in os.pread(target, os.sendfile(target, source, 0, 4096), 0)


def count_wrong_reads(path: str, append_path: str) -> int:
    write_file(path, b"0" * HEADER_SIZE)
    stop_requested, wrong_count = multiprocessing.Event(), multiprocessing.RawValue(ctypes.c_int)
    processes = [
        multiprocessing.Process(target=update_header, args=(path, stop_requested)),
        multiprocessing.Process(target=send_file, args=(path, stop_requested, wrong_count))]
    for process in processes:
        process.start()
    with open(append_path, "ab", buffering=0) as file:
        for _ in range(RECORD_COUNT):
            file.write(RECORD)
            os.fsync(file)
    stop_requested.set()
    for process in processes:
        process.join()
        assert process.exitcode == 0, f"exit_code={process.exitcode}"
    return wrong_count.value
