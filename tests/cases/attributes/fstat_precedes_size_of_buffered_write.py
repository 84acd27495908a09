"""Before Linux 6.6, a mapped read below the size from fstat fails during a local write.

The kernel raises its size after the last reply of a call, and libwrite_delay.so delays each reply.
"""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from c_library import LIBC
from case_calls import map_shared, try_call, write_file
from case_setup import KIB, MIB, assert_correct, run_and_exit, start_cluster


def list_read_outcomes(path: Path, length: int, start_delay: float = 0) -> set[str]:
    """Reads the last mapped byte until a write of `length` bytes has returned."""
    write_file(path, b"x")
    descriptor = os.open(path, os.O_RDWR)
    address, sink = map_shared(descriptor, length), os.memfd_create("sink")
    outcomes = set()
    with ThreadPoolExecutor(1) as executor:
        writing = executor.submit(os.pwrite, descriptor, b"x" * length, 0)
        time.sleep(start_delay)
        while not writing.done():
            last_byte = ctypes.c_char.from_address(address + os.fstat(descriptor).st_size - 1)
            # A system call gives EFAULT where a load raises SIGBUS.
            outcomes.add(try_call(os.pwrite, sink, last_byte, 0))
        assert writing.result() == length
    LIBC.munmap(address, length)
    os.close(descriptor)
    print(f"length={length}: outcomes={outcomes}")
    return outcomes


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.preload_library("libwrite_delay.so", ["mount-0"], ARENAFS_BASELINE_KERNEL="1",
                                ARENAFS_WRITE_DELAY=str(cluster.directory))
        outcomes = set()
        # The second call has two requests. The third outlasts the daemon's polling of the size.
        for length, delay_seconds in ((8 * KIB, 1), (2 * MIB, 1), (12 * KIB, 4)):
            (cluster.directory / "late").write_text(str(delay_seconds))
            outcomes |= list_read_outcomes(cluster.get_mount_path(0) / str(length), length)
        # The write precedes the first page load.
        (cluster.directory / "late").write_text("1")
        outcomes |= list_read_outcomes(cluster.get_mount_path(0) / "unread", 2 * MIB, 0.3)
    assert_correct(outcomes == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
