"""Before Linux 6.6, a read that meets a fence returns a count that no EIO follows (P3).

Another mount keeps changing the file, so one reader's call drops the pages of another. The control
has no fence.
"""

import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

SIZE = 8 * MIB
FENCE_COUNT = 10


def count_read_lengths(path: Path, stop_requested: threading.Event) -> Counter[int]:
    lengths: Counter[int] = Counter()
    buffer = bytearray(SIZE)

    def read_repeatedly() -> None:
        with open(path, "r+b", 0) as file:
            while not stop_requested.is_set():
                length = file.readinto(buffer)
                # After a short count, this raises the error.
                lengths[length if length == SIZE else -file.readinto(buffer) - 1] += 1
                file.seek(0)

    while not stop_requested.wait(0.01):
        try_call(read_repeatedly)
    return lengths


def change_file(path: Path, stop_requested: threading.Event) -> None:
    with open(path, "r+b", 0) as file:
        while not stop_requested.wait(0.005):
            file.write(b"x")
            os.fsync(file.fileno())


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    stop_requested = threading.Event()
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor() as executor:
        path = cluster.get_mount_path(0) / "frame"
        write_file(path, os.urandom(SIZE))
        changing = executor.submit(change_file, cluster.get_mount_path(1) / "frame", stop_requested)
        readings = [executor.submit(count_read_lengths, path, stop_requested) for _ in range(3)]
        try:
            for _ in range(FENCE_COUNT):
                time.sleep(0.3)
                if not IS_CONTROL:
                    cluster.run_command("fence", "mount-0")
                    cluster.wait_until_writable(0)
        finally:
            stop_requested.set()
        changing.result()
        lengths = sum((reading.result() for reading in readings), Counter())
    print(f"calls by result: {dict(lengths)}")
    assert_correct(set(lengths) == {SIZE})


if __name__ == "__main__":
    run_and_exit(run_case)
