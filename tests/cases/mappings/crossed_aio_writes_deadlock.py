"""Two mounts each set a file's times and write it with io_submit, from a mapping of the other's
file. They deadlocked until operation_timeout, and one got EFAULT.

The control uses pwrite.
"""

import ctypes
import mmap
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from case_calls import run_aio_request
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 256 * KIB
DURATION_SECONDS = 10
IOCB_CMD_PWRITE = 1


def write_repeatedly(target_path: Path, source_path: Path) -> int:
    """Returns the first result that is not FILE_SIZE, or else FILE_SIZE."""
    target = os.open(target_path, os.O_RDWR)
    target_mapping = mmap.mmap(target, 0)
    source_mapping = mmap.mmap(os.open(source_path, os.O_RDWR), 0)
    buffer = (ctypes.c_char * FILE_SIZE).from_buffer(source_mapping)
    deadline = time.monotonic() + DURATION_SECONDS
    result = FILE_SIZE
    while result == FILE_SIZE and time.monotonic() < deadline:
        target_mapping[0] = 1
        os.utime(target)
        result = (os.pwrite(target, buffer, 0) if IS_CONTROL
                  else run_aio_request(IOCB_CMD_PWRITE, target, buffer, 0))
    return result


def run_case() -> None:
    with start_cluster(mounts=2, size="512M") as cluster:
        cluster.set_timers(operation_timeout="15s")
        first_mount, second_mount = cluster.get_mount_paths()
        for name in "ab":
            (first_mount / name).write_bytes(bytes(FILE_SIZE))
        with ProcessPoolExecutor(2) as executor:
            results = list(executor.map(write_repeatedly, [first_mount / "a", second_mount / "b"],
                                        [first_mount / "b", second_mount / "a"]))
    print(f"results={results}")
    assert_correct(results == [FILE_SIZE, FILE_SIZE])


if __name__ == "__main__":
    run_and_exit(run_case)
