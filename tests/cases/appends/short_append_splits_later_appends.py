"""After one short append, the descriptor's later large appends interleave with B's."""

import mmap
import multiprocessing
import os
import resource
import time

from case_calls import read_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts


RECORD_SIZE = 4 * MIB
RECORD_COUNT = 20


def append_markers(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"B")
        time.sleep(0.001)


def run_case():
    """The control leaves out RLIMIT_FSIZE, so that the first append is complete."""
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        log = os.open(mount_a + "/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        record = mmap.mmap(-1, RECORD_SIZE)
        record.write(b"A" * RECORD_SIZE)
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        if not IS_CONTROL:
            resource.setrlimit(resource.RLIMIT_FSIZE, (2 * MIB, limits[1]))
        first_length = os.write(log, record)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        appender = multiprocessing.Process(target=append_markers, args=(mount_b + "/log",))
        appender.start()
        try:
            for _ in range(RECORD_COUNT):
                assert os.write(log, record) == RECORD_SIZE
        finally:
            appender.kill()
            appender.join()
        os.close(log)
        runs = read_file(mount_b + "/log")[first_length:].split(b"B")
    partial_count = sum(len(run) % RECORD_SIZE != 0 for run in runs)
    print(f"first_length={first_length}; runs of A that are not whole records: {partial_count}")
    assert_correct(partial_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
