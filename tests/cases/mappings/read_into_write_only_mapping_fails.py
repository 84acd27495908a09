"""A read into a shared mapping that has only PROT_WRITE gives EIO.

The control adds PROT_READ.
"""

import ctypes
import mmap
import os

from c_library import LIBC
from case_calls import read_file, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_mounts

SIZE = 64 * KIB


def run_case():
    with start_mounts() as (_, a, b):
        data = os.urandom(SIZE)
        write_file(a + "/source", data)
        source = os.open(a + "/source", os.O_RDONLY)
        target = os.open(a + "/target", os.O_RDWR | os.O_CREAT)
        os.ftruncate(target, SIZE)
        protection = mmap.PROT_WRITE | (mmap.PROT_READ if IS_CONTROL else 0)
        address = LIBC.mmap(None, SIZE, protection, mmap.MAP_SHARED, target, 0)
        length = LIBC.read(source, ctypes.c_void_p(address), SIZE)
        print(f"read: {length if length >= 0 else os.strerror(ctypes.get_errno())}")
        LIBC.munmap(address, SIZE)
        os.close(source)
        os.close(target)
        assert_correct(read_file(b + "/target") == data)


if __name__ == "__main__":
    run_and_exit(run_case)
