"""While a call on A extends a file, stat on A returns a size below one that B has confirmed (P2).

The control extends the file on a third mount.
"""

import itertools
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster


def get_size_beside_truncation(cluster: FaultCluster) -> int:
    """Returns A's size while its ftruncate waits for the write lease of B, which has size 100."""
    path_a, path_b, path_c = (mount / "waiting" for mount in cluster.get_mount_paths())
    path_a.write_bytes(bytes(10))
    with open(path_c if IS_CONTROL else path_a, "ab", 0) as file, open(path_b, "ab", 0) as file_b:
        file_b.write(bytes(90))
        os.fsync(file_b.fileno())
        file_b.write(bytes(1))
        with ThreadPoolExecutor() as executor, cluster.pause_processes("mount-1"):
            executor.submit(os.ftruncate, file.fileno(), 200)
            time.sleep(0.3)
            status = executor.submit(path_a.stat)
            time.sleep(0.3)
    return status.result().st_size


def extend_file(path: Path) -> None:
    for size in itertools.count(1):
        os.truncate(path, size)


def count_stale_sizes(cluster: FaultCluster) -> int:
    """The file is never open."""
    path_a, path_b, path_c = (mount / "closed" for mount in cluster.get_mount_paths())
    os.mknod(path_a)
    process = multiprocessing.Process(target=extend_file, args=[path_c if IS_CONTROL else path_a])
    process.start()
    stale_count, deadline = 0, time.monotonic() + 5
    try:
        while time.monotonic() < deadline:
            stale_count += path_b.stat().st_size > path_a.stat().st_size
    finally:
        process.kill()
        process.join()
    return stale_count


def run_case() -> None:
    with start_cluster(mounts=3, size="64M") as cluster:
        size, stale_count = get_size_beside_truncation(cluster), count_stale_sizes(cluster)
    print(f"size={size}, expected at least 100; stale_count={stale_count}")
    assert_correct(size >= 100)
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
