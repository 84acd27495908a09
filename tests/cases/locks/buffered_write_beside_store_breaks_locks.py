"""Before Linux 6.6, a record under its byte-range lock has an old value (P1).

Processes on two mounts update records of one page, some with pwrite and some through a mapping.
The control uses only the mapping.
"""

import ctypes
import fcntl
import mmap
import os
import random
import time
import traceback

from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

FILE_COUNT, PROCESS_COUNT, RECORD_COUNT, PAGE_SIZE = 6, 4, 6, 4096
DURATION_SECONDS = 10


def update_records(path, expected_values, stop_flag):
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, PAGE_SIZE)
    deadline = time.monotonic() + DURATION_SECONDS
    while not stop_flag[0] and time.monotonic() < deadline:
        index = random.randrange(RECORD_COUNT)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, index)
        value = ctypes.string_at(address + index, 1)[0]
        if value != expected_values[index]:
            print(f"record {index}: value={value}, expected {expected_values[index]}", flush=True)
            stop_flag[0] = 1
        expected_values[index] = value = (value + 1) % 256
        if IS_CONTROL or random.random() < 0.7:
            ctypes.memset(address + index, value, 1)
        else:
            os.pwrite(descriptor, bytes([value]), index)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, index)


def start_process(*arguments):
    process_id = os.fork()
    if process_id == 0:
        try:
            update_records(*arguments)
            os._exit(0)
        except OSError:
            traceback.print_exc()
            os._exit(2)
    return process_id


def run_case():
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    stop_flag = mmap.mmap(-1, 1)
    with start_mounts() as (_, *mounts):
        process_ids = []
        for file_index in range(FILE_COUNT):
            paths = [f"{mount}/table-{file_index}" for mount in mounts]
            write_file(paths[0], bytes(PAGE_SIZE))
            expected_values = mmap.mmap(-1, RECORD_COUNT)
            process_ids += [start_process(paths[index % 2], expected_values, stop_flag)
                            for index in range(PROCESS_COUNT)]
        statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    assert not any(statuses), f"a process has failed: statuses={statuses}"
    assert_correct(not stop_flag[0])


if __name__ == "__main__":
    run_and_exit(run_case)
