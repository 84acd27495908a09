"""Without a lock, a synced store that restores a byte that B has just overwritten is lost (P1)."""

import ctypes
import fcntl
import os

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def run_case() -> None:
    """The control takes a lock before the store."""
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(b + "/table", b"1")
        descriptor = os.open(a + "/table", os.O_RDWR)
        address = map_shared(descriptor, 1)
        assert ctypes.string_at(address, 1) == b"1"
        with open(b + "/table", "r+b") as file:
            file.write(b"2")
        if IS_CONTROL:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        ctypes.memset(address, ord("1"), 1)
        os.fsync(descriptor)
        LIBC.munmap(address, 1)
        os.close(descriptor)
        content = read_file(b + "/table")
    print(f"after fsync, B reads {content!r}")
    assert_correct(content == b"1")


if __name__ == "__main__":
    run_and_exit(run_case)
