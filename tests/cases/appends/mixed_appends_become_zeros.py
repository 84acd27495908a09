"""Before Linux 6.6, acknowledged records of one writer become zeros in the file (P1).

The writer extends the file through an O_RDWR and an O_WRONLY descriptor in turn. Other processes
of that mount store to its mapped header, and read it. The control leaves out the stores.
"""

import ctypes
import multiprocessing
import os
import random
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

HEADER = b"h" * 16
RECORD = b"r" * 40
RECORD_COUNT = 40
MS_SYNC = 4
FILE_COUNT = 20
WRITER_FLAGS = (os.O_RDWR, os.O_WRONLY)


def store_header(path, stop_requested) -> None:
    address = map_shared(os.open(path, os.O_RDWR), len(HEADER))
    while not IS_CONTROL and not stop_requested.value:
        ctypes.memset(address, random.randint(1, 255), len(HEADER))
        assert random.random() < 0.5 or LIBC.msync(address, len(HEADER), MS_SYNC) == 0
        time.sleep(random.random() / 1000)


def poll_file(path, stop_requested) -> None:
    while not stop_requested.value:
        descriptor = os.open(path, os.O_RDONLY)
        for _ in range(random.randint(1, 3)):
            os.pread(descriptor, 4096, 0)
            time.sleep(random.random() / 1000)
        os.close(descriptor)


def write_records(path) -> None:
    write_file(path, HEADER)
    stop_requested = multiprocessing.RawValue(ctypes.c_bool)
    processes = [multiprocessing.Process(target=target, args=(path, stop_requested))
                 for target in 2 * [store_header] + 4 * [poll_file]]
    for process in processes:
        process.start()
    descriptors = [os.open(path, flags) for flags in WRITER_FLAGS]
    for index in range(RECORD_COUNT):
        offset = len(HEADER) + index * len(RECORD)
        assert os.pwrite(descriptors[index % len(descriptors)], RECORD, offset) == len(RECORD)
        time.sleep(random.random() / 1000)
    for descriptor in descriptors:
        os.fsync(descriptor)
        os.close(descriptor)
    stop_requested.value = True
    for process in processes:
        process.join()
        assert process.exitcode == 0


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    damaged_count = 0
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        for index in range(FILE_COUNT):
            write_records(f"{mount_a}/{index}")
            damaged_count += read_file(f"{mount_b}/{index}")[len(HEADER):] != RECORD * RECORD_COUNT
    print(f"{damaged_count=}")
    assert_correct(damaged_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
