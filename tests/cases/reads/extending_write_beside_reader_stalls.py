"""Before Linux 6.6, an extending write waits 1 s for the drop of a page that it has locked.

That needs an earlier READ of bytes above the kernel's size, which the control leaves out.
"""

import ctypes
import os
import time

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

RECORD = b"r" * 1000
FILE_COUNT = 10
TIMEOUT_SECONDS = 1


def measure_write(path_a: str, path_b: str) -> float:
    write_file(path_a, RECORD)
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, len(RECORD))
    with open(path_b, "ab") as file:
        file.write(RECORD)
    if not IS_CONTROL:
        ctypes.string_at(address, 1)
    LIBC.munmap(address, len(RECORD))
    # The kernel keeps only a new page locked during a write.
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    start_time = time.monotonic()
    os.pwrite(descriptor, RECORD, 2 * len(RECORD))
    duration = time.monotonic() - start_time
    assert os.pread(descriptor, 4 * len(RECORD), 0) == 3 * RECORD
    os.close(descriptor)
    return duration


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        durations = [measure_write(f"{mount_a}/{index}", f"{mount_b}/{index}")
                     for index in range(FILE_COUNT)]
    print("durations:", *(f"{duration:.2f}" for duration in durations))
    # A busy machine can delay any single write.
    assert_correct(sum(duration >= TIMEOUT_SECONDS for duration in durations) <= FILE_COUNT // 2)


if __name__ == "__main__":
    run_and_exit(run_case)
