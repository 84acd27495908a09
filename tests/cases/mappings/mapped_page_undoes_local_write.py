"""On one mount, a store to a mapping undoes a confirmed pwrite to other bytes of the same page
(P1).
"""

import mmap
import os
import signal
import time

from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


PAGE_SIZE = 4096
RECORD_SIZE = 8
RECORD_COUNT = 256
FILE_COUNT = 40


def store_counter(path, offset):
    """Updates one byte through a shared mapping until the process is killed."""
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 2 * PAGE_SIZE)
    while True:
        mapping[offset] ^= 1
        time.sleep(0.00005)


def write_records(path):
    """Writes each record once, while another process stores to a byte that no record covers."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 2 * PAGE_SIZE)
    storer_pid = os.fork()
    if storer_pid == 0:
        try:
            store_counter(path, PAGE_SIZE if IS_CONTROL else PAGE_SIZE - 1)
        finally:
            os._exit(1)
    try:
        for index in range(RECORD_COUNT):
            os.pwrite(descriptor, b"r" * RECORD_SIZE, index * RECORD_SIZE)
            time.sleep(0.0001)
    finally:
        os.kill(storer_pid, signal.SIGKILL)
        os.waitpid(storer_pid, 0)
    os.fsync(descriptor)
    os.close(descriptor)


def run_case():
    """In the control, the stores go to the next page."""
    lost_count = 0
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        for index in range(FILE_COUNT):
            write_records(f"{mount_a}/{index}")
            lost_count += (
                read_file(f"{mount_b}/{index}")[: RECORD_COUNT * RECORD_SIZE].count(0)
                // RECORD_SIZE
            )
    print(
        f"records that are zeros on B after fsync and close: {lost_count} of"
        f" {FILE_COUNT * RECORD_COUNT}"
    )
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
