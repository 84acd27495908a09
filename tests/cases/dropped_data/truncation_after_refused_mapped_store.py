"""ftruncate succeeds after ENOSPC has dropped mapped stores, and destroys the live records.

The job moves its records to offset 0 through a mapping, unmaps the file, and truncates it. The
control's array has free space.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import fill_array, map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

RECORD_SIZE = 256 * KIB


def run_case() -> None:
    records = os.urandom(RECORD_SIZE)
    with start_cluster(mounts=2, size="32M") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(mount_a / "queue", b"x" * RECORD_SIZE + records)
        if not IS_CONTROL:
            fill_array(mount_a / "filler")
        descriptor = os.open(mount_a / "queue", os.O_RDWR)
        address = map_shared(descriptor, 2 * RECORD_SIZE)
        ctypes.memmove(address, address + RECORD_SIZE, RECORD_SIZE)
        assert LIBC.munmap(address, 2 * RECORD_SIZE) == 0
        truncation_result = try_call(os.ftruncate, descriptor, RECORD_SIZE)
        close_result = try_call(os.close, descriptor)
        are_records_lost = records not in read_file(mount_b / "queue")
    print(f"{truncation_result=} {close_result=} {are_records_lost=}")
    assert_correct(not are_records_lost)


if __name__ == "__main__":
    run_and_exit(run_case)
