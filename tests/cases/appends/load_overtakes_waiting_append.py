"""A mapping must not keep zeros in place of bytes that its own mount has appended (P4).

B's extension raises the kernel's size on A while a page fault waits for the page lease, and an
append for the write lease. None of the three may deadlock. The control appends after the fault.
"""

import ctypes
import mmap
import multiprocessing
import os
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster

ROUND_COUNT = 4
REQUEST_SECONDS = 0.3


def read_after_appends(cluster: FaultCluster, name: str) -> bytes:
    path_a, path_b = (path / name for path in cluster.get_mount_paths())
    path_b.write_bytes(b"1")
    with open(path_a, "rb") as source, open(path_a, "ab", 0) as log_a:
        address = LIBC.mmap(None, mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED,
                            source.fileno(), 0)
        may_load, may_append = multiprocessing.Event(), multiprocessing.Event()
        processes = [
            multiprocessing.Process(
                target=lambda: may_load.wait() and ctypes.string_at(address, 1)),
            multiprocessing.Process(target=lambda: may_append.wait() and log_a.write(b"3"))]
        for process in processes:
            process.start()
        with open(path_b, "ab", 0) as log_b:
            log_b.write(b"2")
            with cluster.pause_processes("mount-1"):
                for event in [may_load] if IS_CONTROL else [may_load, may_append]:
                    event.set()
                    time.sleep(REQUEST_SECONDS)
            for process in processes:
                process.join()
                assert process.exitcode == 0, f"exit_code={process.exitcode}"
                may_append.set()
        data = ctypes.string_at(address, os.fstat(source.fileno()).st_size)
        LIBC.munmap(address, mmap.PAGESIZE)
        return data


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        contents = [read_after_appends(cluster, f"log-{index}") for index in range(ROUND_COUNT)]
    print(f"contents of the mappings: {contents}")
    assert_correct(set(contents) == {b"123"})


if __name__ == "__main__":
    run_and_exit(run_case)
