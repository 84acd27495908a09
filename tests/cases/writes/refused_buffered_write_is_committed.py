"""Before Linux 6.6, a write that gives EDQUOT is committed if its page is dirty.

The control leaves out the mapped store before the write.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.mapped_table import PAGE_SIZE, map_table

MS_SYNC = 4


def run_case() -> None:
    with map_table() as (address, failed_descriptor, path_b):
        if not IS_CONTROL:
            ctypes.memmove(address, b"m", 1)
        assert try_call(os.pwrite, failed_descriptor, b"XXX", 2) != "ok"
        # A store that repeats a refused byte must still be committed.
        ctypes.memmove(address + 4, b"X", 1)
        assert LIBC.msync(address, PAGE_SIZE, MS_SYNC) == 0
        data = read_file(path_b)[:6]
    print(f"B reads {data!r}")
    assert_correct(data == (b"....X." if IS_CONTROL else b"m...X."))


if __name__ == "__main__":
    run_and_exit(run_case)
