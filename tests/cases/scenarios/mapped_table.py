"""A shared mapping of a file that is also written."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from c_library import LIBC
from case_calls import map_shared, try_call, write_file
from case_setup import start_cluster

PAGE_SIZE = 4096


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
