"""Before Linux 6.6, an extending write stalls for 1 s while a process reads the file (D1).

The control leaves out the reader.
"""

import multiprocessing
import os
import time

from case_calls import read_file
from case_setup import IS_CONTROL, run_and_exit, start_cluster

RECORD = b"r" * 1500
RECORD_COUNT = 20
RUN_SECONDS = 8
STALL_SECONDS = 0.9


def poll_file(path, stop_requested) -> None:
    while not IS_CONTROL and not stop_requested.wait(0.0001):
        read_file(path)


def run_case() -> bool:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    durations = []
    with start_cluster(mounts=1, size="1G") as cluster:
        path = cluster.get_mount_path(0) / "log"
        stop_requested = multiprocessing.Event()
        reader = multiprocessing.Process(target=poll_file, args=(path, stop_requested))
        path.touch()
        reader.start()
        deadline = time.monotonic() + RUN_SECONDS
        while time.monotonic() < deadline:
            with open(path, "w+b", buffering=0) as file:
                for _ in range(RECORD_COUNT):
                    start_time = time.monotonic()
                    file.write(RECORD)
                    durations.append(time.monotonic() - start_time)
        stop_requested.set()
        reader.join()
    stall_count = sum(duration > STALL_SECONDS for duration in durations)
    print(f"write_count={len(durations)} {stall_count=} max_seconds={max(durations):.2f}")
    return stall_count > 0


if __name__ == "__main__":
    run_and_exit(run_case)
