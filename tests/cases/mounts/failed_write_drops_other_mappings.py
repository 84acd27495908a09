"""One process's failed write makes the mount drop another's later mapped stores (D5, R15)."""

import ctypes
import os

from case_calls import libc, map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, MIB, run_and_exit, start_cluster

FILE_SIZE = 8192
MS_SYNC = 4


def run_case() -> bool:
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
        result = libc.msync(address, FILE_SIZE, MS_SYNC)
        libc.munmap(address, FILE_SIZE)
        libc.munmap(failed_address, FILE_SIZE)
        libc.close(failed_descriptor)
        data = read_file(path_b)[:5]
    print(f"msync returned {result}, B reads {data!r}")
    return result != 0 or data != b"frame"


if __name__ == "__main__":
    run_and_exit(run_case)
