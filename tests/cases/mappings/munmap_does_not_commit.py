"""After munmap with the descriptor still open, another mount reads the old bytes for 1 s."""

import ctypes
import os
import time

from c_library import LIBC
from case_calls import map_shared, read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


PAGE_SIZE = 4096
ROUND_COUNT = 10


def run_case():
    """The control closes the descriptor before the stores."""
    stale_count = 0
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        for index in range(ROUND_COUNT):
            with open(f"{mount_a}/{index}", "wb") as file:
                file.write(b"o" * PAGE_SIZE)
            descriptor = os.open(f"{mount_a}/{index}", os.O_RDWR)
            address = map_shared(descriptor, PAGE_SIZE)
            if IS_CONTROL:
                os.close(descriptor)
            ctypes.memset(address, ord("n"), PAGE_SIZE)
            LIBC.munmap(address, PAGE_SIZE)
            # Kernels before 6.16 finish the writeback a moment after munmap.
            time.sleep(0.3)
            stale_count += read_file(f"{mount_b}/{index}") != b"n" * PAGE_SIZE
            if not IS_CONTROL:
                os.close(descriptor)
    print(f"stale reads on B 0.3 s after munmap on A: {stale_count} of {ROUND_COUNT}")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
