"""ftruncate takes effect before ENOSPC drops the mapped stores that preceded it.

The job moves its records to offset 0 through a mapping, and truncates the file while the pages are
still dirty. The control calls msync first, and stops after its error.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import fill_array, map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

MS_SYNC = 4
RECORD_SIZE = 64 * KIB


def run_case() -> None:
    records = os.urandom(RECORD_SIZE)
    with start_cluster(mounts=2, size="16M") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(mount_a / "queue", bytes(RECORD_SIZE) + records)
        fill_array(mount_a / "filler")
        descriptor = os.open(mount_a / "queue", os.O_RDWR)
        address = map_shared(descriptor, RECORD_SIZE)
        ctypes.memmove(address, records, RECORD_SIZE)
        if not IS_CONTROL or LIBC.msync(address, RECORD_SIZE, MS_SYNC) == 0:
            print(f"ftruncate: {try_call(os.ftruncate, descriptor, RECORD_SIZE)}")
        LIBC.munmap(address, RECORD_SIZE)
        print(f"close: {try_call(os.close, descriptor)}")
        assert_correct(records in read_file(mount_b / "queue"))


if __name__ == "__main__":
    run_and_exit(run_case)
