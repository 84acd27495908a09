"""A lock that is granted during a local ftruncate keeps old pages, so an update is lost (P1).

A and B increment a counter under an exclusive lock, A through a mapping. Another thread of A
extends the file meanwhile. The control waits for that thread before it takes the lock.
"""

import ctypes
import fcntl
import os
import threading

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

PAGE_SIZE = os.sysconf("SC_PAGE_SIZE")
# The kernel writes these pages before it drops the counter's page, which prolongs the race.
DIRTY_PAGE_COUNT = 100
COUNTER_OFFSET = DIRTY_PAGE_COUNT * PAGE_SIZE
INITIAL_SIZE = COUNTER_OFFSET + PAGE_SIZE
ROUND_COUNT = 10


def increment_with_write(path):
    with open(path, "r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        value = os.pread(file.fileno(), 1, COUNTER_OFFSET)[0]
        os.pwrite(file.fileno(), bytes([value + 1]), COUNTER_OFFSET)


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(b + "/table", bytes(INITIAL_SIZE))
        descriptor = os.open(a + "/table", os.O_RDWR)
        address = map_shared(descriptor, INITIAL_SIZE)
        counter = ctypes.c_uint8.from_address(address + COUNTER_OFFSET)
        for index in range(1, ROUND_COUNT + 1):
            assert counter.value < 2 * index, f"counter={counter.value} in round {index}"
            ctypes.memset(address, index, COUNTER_OFFSET)
            increment_with_write(b + "/table")
            size = INITIAL_SIZE + index * PAGE_SIZE
            extender = threading.Thread(target=os.ftruncate, args=(descriptor, size))
            extender.start()
            while os.stat(b + "/table").st_size != size:
                pass
            if IS_CONTROL:
                extender.join()
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            counter.value += 1
            os.fsync(descriptor)
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
            extender.join()
        LIBC.munmap(address, INITIAL_SIZE)
        os.close(descriptor)
        with open(b + "/table", "rb") as file:
            final_value = file.read()[COUNTER_OFFSET]
    print(f"counter after {2 * ROUND_COUNT} increments under an exclusive lock: {final_value}")
    assert_correct(final_value == 2 * ROUND_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
