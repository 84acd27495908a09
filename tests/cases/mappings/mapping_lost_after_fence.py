"""close returns 0 although the stores to its shared mapping were discarded (P1).

The file is opened after the mount has rejoined. An idle descriptor from before the fence is still
open.
"""

import ctypes
import fcntl
import os
import subprocess
import time

from c_library import LIBC
from case_setup import ARENAFS, IS_LOCAL, assert_correct, run_and_exit, start_mounts


def write_through_mapping(a, b, name):
    """Returns True if munmap and close succeeded, and B lacks the data."""
    descriptor = os.open(f"{a}/{name}", os.O_RDWR)
    if name == "with_lock":
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
    address = LIBC.mmap(None, ctypes.c_size_t(4096), 3, 1, descriptor, ctypes.c_long(0))
    ctypes.memmove(address, b"new", 3)
    if name == "with_lock":
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    results = [LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(4096))]
    if name == "with_reader":
        LIBC.close(os.open(f"{a}/{name}", os.O_RDONLY))
    results.append(LIBC.close(descriptor))
    time.sleep(2)
    with open(f"{b}/{name}", "rb") as file:
        content = file.read(3)
    print(f"{name}: munmap and close returned {results}; B reads {content}")
    return results == [0, 0] and content != b"new"


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        names = ["plain", "with_reader", "with_lock"]
        for name in names:
            with open(f"{b}/{name}", "wb") as file:
                file.write(b"old" * 4096)
        idle_descriptors = [os.open(f"{a}/{name}", os.O_WRONLY) for name in names]
        if not IS_LOCAL:
            subprocess.run(
                [ARENAFS, "fence", "mount-0", "--config", directory + "/arenafs.toml"], check=True
            )
            time.sleep(4)
        lost_count = sum(write_through_mapping(a, b, name) for name in names)
        for descriptor in idle_descriptors:
            LIBC.close(descriptor)
    print(f"files that lost data after a successful close: {lost_count} of 3")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
