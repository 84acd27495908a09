"""After one fsync has returned ENOSPC for mapped stores, each ftruncate still fails.

The kernel fails that fsync without a request. The control calls fsync twice.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, try_call, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="32M") as cluster:
        mount = cluster.get_mount_path(0)
        write_file(mount / "cache", bytes(8 * MIB))
        volume = os.statvfs(mount)
        write_file(mount / "filler", bytes(volume.f_bavail * volume.f_frsize - 64 * KIB))
        descriptor = os.open(mount / "cache", os.O_RDWR)
        address = map_shared(descriptor, MIB)
        ctypes.memset(address, ord("b"), 512 * KIB)
        for _ in range(2 if IS_CONTROL else 1):
            assert LIBC.fsync(descriptor) == -1
        LIBC.munmap(address, MIB)
        results = [try_call(os.ftruncate, descriptor, 2 * MIB) for _ in range(3)]
        LIBC.close(descriptor)
    print(f"{results=}")
    assert_correct(results[-1] == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
