"""With no fault, a store under an exclusive lock is lost although msync and fsync succeed (P1)."""

import ctypes
import fcntl
import mmap
import os
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


MS_SYNC = 4
# Python's mmap module calls fstat, which refreshes the kernel's size.


def append_record(path):
    with open(path, "ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(b"old".ljust(100))


def run_case():
    with start_mounts("--size", "256M") as (_, a, b):
        append_record(a + "/table")
        if IS_CONTROL:
            append_record(b + "/table")
        descriptor = os.open(a + "/table", os.O_RDWR)
        if not IS_CONTROL:
            append_record(b + "/table")
        time.sleep(3)

        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        address = LIBC.mmap(
            None, 200, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
        )
        assert address != ctypes.c_void_p(-1).value, f"mmap: errno={ctypes.get_errno()}"
        print("A's mapping shows B's record:", ctypes.string_at(address + 100, 3))
        ctypes.memmove(address + 100, b"new", 3)
        if LIBC.msync(address, 200, MS_SYNC) != 0:
            print(f"msync reported errno={ctypes.get_errno()}")
            return
        os.fsync(descriptor)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        LIBC.munmap(address, 200)
        os.close(descriptor)

        time.sleep(2)
        values = []
        for root in (a, b):
            with open(root + "/table", "rb") as file:
                values.append(file.read()[100:103])
    print(f"msync, fsync and close succeeded; A and B read {values}, expected b'new'")
    assert_correct(values == [b"new", b"new"])


if __name__ == "__main__":
    run_and_exit(run_case)
