"""Before Linux 6.6, stat takes seconds while an O_RDWR descriptor extends the file (D1)."""

import multiprocessing
import os
import time

from case_calls import write_file
from case_setup import IS_CONTROL, run_and_exit, start_mounts

WRITE_SECONDS = 12
MAX_STAT_SECONDS = 2


def write_records(path):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    deadline = time.monotonic() + WRITE_SECONDS
    while time.monotonic() < deadline:
        os.write(descriptor, b"x" * 100)
    os.close(descriptor)


def run_case():
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    durations = []
    with start_mounts("--size", "1G", mount_count=1) as (_, mount):
        write_file(mount + "/log", b"")
        writer = multiprocessing.Process(target=write_records, args=(mount + "/log",))
        writer.start()
        while writer.is_alive():
            start_time = time.monotonic()
            os.stat(mount + "/log")
            durations.append(time.monotonic() - start_time)
            time.sleep(0.05)
    durations.sort()
    print(f"stat: call_count={len(durations)} median_seconds={durations[len(durations) // 2]:.3f}"
          f" max_seconds={durations[-1]:.3f}")
    return durations[-1] > MAX_STAT_SECONDS


if __name__ == "__main__":
    run_and_exit(run_case)
