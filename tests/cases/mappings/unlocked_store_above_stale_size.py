"""Without a lock, a synced store to a record that B has just appended is lost (P1)."""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

MAPPING_SIZE = 4096


def run_case() -> None:
    """The control calls fstat before the store."""
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(b + "/table", b"1")
        descriptor = os.open(a + "/table", os.O_RDWR)
        address = map_shared(descriptor, MAPPING_SIZE)
        with open(b + "/table", "ab") as file:
            file.write(b"2")
        if IS_CONTROL:
            os.fstat(descriptor)
        ctypes.memset(address + 1, ord("3"), 1)
        os.fsync(descriptor)
        LIBC.munmap(address, MAPPING_SIZE)
        os.close(descriptor)
        content = read_file(b + "/table")
    print(f"after fsync, B reads {content!r}")
    assert_correct(content == b"13")


if __name__ == "__main__":
    run_and_exit(run_case)
