"""A's ftruncate writes a dirty page back whole, which undoes B's closed write to it (P1)."""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

FILE_SIZE = 8192
NEW_SIZE = 3 * 4096 if IS_CONTROL else 6000
ROUND_COUNT = 10


def run_case():
    lost_count = 0
    with start_mounts("--size", "256M") as (_, a, b):
        for index in range(ROUND_COUNT):
            write_file(f"{a}/{index}", b"." * FILE_SIZE)
            descriptor = os.open(f"{a}/{index}", os.O_RDWR)
            address = map_shared(descriptor, FILE_SIZE)
            ctypes.memmove(address + 5000, b"AAAA", 4)
            with open(f"{b}/{index}", "r+b") as file:
                os.pwrite(file.fileno(), b"BBBB", 4200)
            os.ftruncate(descriptor, NEW_SIZE)
            os.fsync(descriptor)
            LIBC.munmap(address, FILE_SIZE)
            os.close(descriptor)
            data = read_file(f"{b}/{index}")
            lost_count += (data[4200:4204], data[5000:5004]) != (b"BBBB", b"AAAA")
    print(f"files that lack a write: {lost_count} of {ROUND_COUNT}; the last has "
          f"{data[4200:4204]} and {data[5000:5004]}")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
