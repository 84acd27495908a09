"""Before Linux 6.6, a write that gives EDQUOT is committed if its page is dirty.

The control leaves out the mapped store before the write.
"""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

PAGE_SIZE = 4096
MS_SYNC = 4


@contextlib.contextmanager
def map_table() -> Iterator[tuple[int, int, Path]]:
    """Yields the address of A's mapping, a descriptor that accepts no writes, and B's path."""
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="256M") as cluster:
        path_a, path_b = (mount / "shot/table" for mount in cluster.get_mount_paths())
        path_a.parent.mkdir()
        write_file(path_a, b"." * PAGE_SIZE)
        cluster.run_command("quota", "set", path_a.parent, "--bytes", PAGE_SIZE)
        descriptor, failed_descriptor = (os.open(path_a, os.O_RDWR) for _ in range(2))
        address = map_shared(descriptor, PAGE_SIZE)
        assert try_call(os.pwrite, failed_descriptor, bytes(PAGE_SIZE), PAGE_SIZE) != "ok"
        os.fstat(descriptor)
        yield address, failed_descriptor, path_b
        LIBC.munmap(address, PAGE_SIZE)
        LIBC.close(descriptor)
        LIBC.close(failed_descriptor)


def run_case() -> None:
    with map_table() as (address, failed_descriptor, path_b):
        if not IS_CONTROL:
            ctypes.memmove(address, b"m", 1)
        assert try_call(os.pwrite, failed_descriptor, b"XXX", 2) != "ok"
        # A store that repeats a refused byte must still be committed.
        ctypes.memmove(address + 4, b"X", 1)
        assert LIBC.msync(address, PAGE_SIZE, MS_SYNC) == 0
        data = read_file(path_b)[:6]
    print(f"B reads {data!r}")
    assert_correct(data == (b"....X." if IS_CONTROL else b"m...X."))


if __name__ == "__main__":
    run_and_exit(run_case)
