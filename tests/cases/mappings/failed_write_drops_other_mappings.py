"""One process's failed write makes the mount drop another's later mapped stores."""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 8192
MS_SYNC = 4


def run_case() -> None:
    """The kernel writes pages through the descriptor that was mapped last. The control leaves out
    the write that fails on it.
    """
    with start_cluster(mounts=2, size="256M") as cluster:
        path_a, path_b = (mount / "shot/cache" for mount in cluster.get_mount_paths())
        path_a.parent.mkdir()
        write_file(path_a, bytes(FILE_SIZE))
        cluster.run_command("quota", "set", path_a.parent, "--bytes", "1M")
        descriptor, failed_descriptor = (os.open(path_a, os.O_RDWR) for _ in range(2))
        address = map_shared(descriptor, FILE_SIZE)
        os.close(descriptor)
        failed_address = map_shared(failed_descriptor, FILE_SIZE)
        if not IS_CONTROL:
            # A buffered write returns a short count instead of the first error.
            try_call(os.pwrite, failed_descriptor, bytes(MIB), FILE_SIZE)
            assert try_call(os.pwrite, failed_descriptor, b"x", 2 * MIB) != "ok"
        ctypes.memmove(address, b"frame", 5)
        result = LIBC.msync(address, FILE_SIZE, MS_SYNC)
        LIBC.munmap(address, FILE_SIZE)
        LIBC.munmap(failed_address, FILE_SIZE)
        LIBC.close(failed_descriptor)
        data = read_file(path_b)[:5]
    print(f"msync returned {result}, B reads {data!r}")
    assert_correct(result == 0)
    assert_correct(data == b"frame")


if __name__ == "__main__":
    run_and_exit(run_case)
