"""Zeros replace bytes that B has appended and synced, while A stores to other bytes of the last
page through a mapping and calls fstat (P1, P4). The control only loads from the mapping.
"""

import ctypes
import multiprocessing
import os
import random
import threading
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

RECORD = b"b" * 8
FILE_COUNT = 6
DURATION_SECONDS = 20
# The file stays within one page.
MAX_RECORD_COUNT = 500


def append_records(path, record_count, deadline):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while time.monotonic() < deadline and record_count.value < MAX_RECORD_COUNT:
        os.write(descriptor, RECORD)
        os.fsync(descriptor)
        record_count.value += 1
        time.sleep(random.choice([0, 0.002, 0.02, 0.05]))
    os.close(descriptor)


def mark_records(path, record_count, deadline):
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, MIB)
    is_syncing = path.name.startswith("synced")

    def poll_size():
        while time.monotonic() < deadline:
            os.fstat(descriptor)
            time.sleep(0.2 if is_syncing else 0.002)

    thread = threading.Thread(target=poll_size)
    thread.start()
    marked_count = 0
    while time.monotonic() < deadline:
        if marked_count == record_count.value:
            time.sleep(0.001)
            continue
        marked_count = record_count.value
        record_address = address + (marked_count - 1) * len(RECORD)
        if is_syncing:
            # Drops the page, so that the next access loads bytes above the kernel's size.
            LIBC.munmap(map_shared(descriptor, 1), 1)
        if IS_CONTROL:
            ctypes.string_at(record_address, 1)
        else:
            ctypes.memset(record_address, ord("a"), 1)
            if is_syncing:
                # The writeback zeroes the page above the kernel's size.
                os.fsync(descriptor)
                ctypes.memset(address, ord("a"), 1)
    thread.join()
    os.fsync(descriptor)
    LIBC.munmap(address, MIB)
    os.close(descriptor)


def run_case():
    with start_cluster(mounts=3, size="1G") as cluster:
        a, b, c = cluster.get_mount_paths()
        names = [f"{prefix}-{index}" for prefix in ("log", "synced") for index in range(FILE_COUNT)]
        deadline = time.monotonic() + DURATION_SECONDS
        processes, record_counts = [], []
        for name in names:
            write_file(b / name, RECORD)
            record_counts.append(multiprocessing.RawValue("q", 1))
            for function, path in ((mark_records, a / name), (append_records, b / name)):
                processes.append(multiprocessing.Process(
                    target=function, args=(path, record_counts[-1], deadline)))
                processes[-1].start()
        for process in processes:
            process.join()
            assert process.exitcode == 0, f"exit_code={process.exitcode}"
        zero_counts = [read_file(c / name).count(0) for name in names]
    print(f"zero_counts={zero_counts}")
    assert_correct(not any(zero_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
