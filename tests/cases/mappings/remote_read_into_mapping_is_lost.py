"""Bytes that read() takes from another mount into pages with earlier stores vanish beside a second
mmap, and no call fails (P1).
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster

OPEN_BUG = "N54"
DATA = b"n" * 64 * KIB


def read_frame(cluster: FaultCluster, source_path: Path, target_path: Path) -> None:
    with (open(source_path, "rb", 0) as source, open(target_path, "r+b") as target,
          mmap.mmap(target.fileno(), 0) as mapping, ThreadPoolExecutor() as executor):
        mapping[:] = b"s" * len(DATA)
        with cluster.pause_processes("mount-1"):
            reading = executor.submit(os.preadv, source.fileno(), [mapping], 0)
            time.sleep(0.2)
            if not IS_CONTROL:
                mmap.mmap(target.fileno(), 0).close()
        assert reading.result() == len(DATA)
        mapping.flush()


def run_case() -> None:
    """A pause of B makes the read slow. The control leaves out the second mmap."""
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        (a / "frame").write_bytes(bytes(len(DATA)))
        (b / "source").write_bytes(DATA)
        outcome = try_call(read_frame, cluster, b / "source", a / "frame")
        is_intact = (b / "frame").read_bytes() == DATA
    print(f"msync and close: {outcome}, is_intact={is_intact}")
    assert_correct(is_intact or (outcome != "ok" and (not IS_CONTROL)))


if __name__ == "__main__":
    run_and_exit(run_case)
