"""As refused_buffered_write_is_committed, while another thread writes the page back."""

import ctypes
import os
import threading

from c_library import LIBC
from case_calls import read_file, try_call
from case_setup import BugReproduced, run_and_exit
from scenarios.mapped_table import map_table

SYNC_FILE_RANGE_WRITE = 2


def run_case() -> None:
    with map_table() as (address, failed_descriptor, path_b):
        barrier = threading.Barrier(2)

        def sync_page() -> None:
            barrier.wait()
            LIBC.sync_file_range(failed_descriptor, 0, 0, SYNC_FILE_RANGE_WRITE)

        for index in range(100):
            ctypes.memset(address, index, 1)
            thread = threading.Thread(target=sync_page)
            thread.start()
            barrier.wait()
            assert try_call(os.pwrite, failed_descriptor, b"XXX", 2) != "ok"
            thread.join()
            if b"XXX" in read_file(path_b):
                print(f"B reads the refused bytes in round {index}")
                raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
