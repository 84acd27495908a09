"""Before Linux 6.6, a store to a page undoes a pwrite whose invalidation is slow (P1).

A page fault replaces the page between the kernel's copy and the WRITE. libwrite_delay.so widens
that interval, and delays the invalidation. The control does not replace the page.
"""

import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster
from harness import wait_until

PAGE_SIZE = mmap.PAGESIZE
# The initial size of the file, and the offset and length of the write. The last write finds
# its page missing and keeps it locked, so the daemon must not await that invalidation.
WRITES = {"leading": (2 * PAGE_SIZE, 100, PAGE_SIZE), "last": (2 * PAGE_SIZE, 100, 100),
          "append": (100, 100, 100), "locked": (3 * PAGE_SIZE, 2 * PAGE_SIZE - 100, 100)}


def drop_pages(direct_descriptor: int) -> None:
    """A mapping of a direct handle drops every page."""
    LIBC.munmap(LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, direct_descriptor, 0), 1)


def is_write_lost(cluster: FaultCluster, name: str) -> bool:
    size, offset, length = WRITES[name]
    a, b = cluster.get_mount_paths()
    hold_path, held_path, slow_path = (cluster.directory / key for key in ("hold", "held", "slow"))
    expected_data = bytearray(b"o" * size)
    write_file(a / name, expected_data)
    descriptor, direct_descriptor = (os.open(a / name, flags)
                                     for flags in (os.O_RDWR, os.O_RDONLY | os.O_DIRECT))
    address = map_shared(descriptor, size)
    LIBC.madvise(ctypes.c_void_p(address), size, mmap.MADV_RANDOM)
    ctypes.string_at(address, size)
    if name == "locked":
        drop_pages(direct_descriptor)
    hold_path.touch()
    with ThreadPoolExecutor(1) as executor:
        writing = executor.submit(os.pwrite, descriptor, b"w" * length, offset)
        wait_until(held_path.exists, "the WRITE was withheld")
        if not IS_CONTROL and name != "locked":
            drop_pages(direct_descriptor)
            ctypes.string_at(address, 1)
            slow_path.touch()
        hold_path.unlink()
        os.statvfs(a)
        assert writing.result() == length
    held_path.unlink()
    slow_path.unlink(missing_ok=True)
    ctypes.memset(address, ord("s"), 1)
    LIBC.munmap(address, size)
    os.close(direct_descriptor)
    os.close(descriptor)
    expected_data[offset:offset + length], expected_data[0] = b"w" * length, ord("s")
    data = read_file(b / name)
    print(f"{name}: {data.count(b'w')} of {length} written bytes remain")
    return data != expected_data


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.preload_library("libwrite_delay.so", ["mount-0"], ARENAFS_BASELINE_KERNEL="1",
                                ARENAFS_WRITE_DELAY=str(cluster.directory))
        assert_correct(sum(is_write_lost(cluster, name) for name in WRITES) == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
