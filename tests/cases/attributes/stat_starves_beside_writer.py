"""Before Linux 6.6, stat hangs for as long as an O_RDWR descriptor extends the file."""

import multiprocessing
import os
import time

from case_calls import write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

STAT_COUNT = 400
# Bounds the hang. It is not a speed requirement.
TIMEOUT_SECONDS = 60


def write_records(path, stop_requested):
    descriptor = os.open(path, os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not stop_requested.is_set() and time.monotonic() < deadline:
        os.write(descriptor, b"x" * 100)
    os.close(descriptor)


def run_case():
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_mounts("--size", "1G", mount_count=1) as (_, mount):
        write_file(mount + "/log", b"")
        stop_requested = multiprocessing.Event()
        writer = multiprocessing.Process(target=write_records,
                                         args=(mount + "/log", stop_requested))
        start_time = time.monotonic()
        writer.start()
        sizes = set()
        while len(sizes) < STAT_COUNT and writer.is_alive():
            sizes.add(os.stat(mount + "/log").st_size)
            time.sleep(0.01)
        stop_requested.set()
        writer.join()
        print(f"stat returned {len(sizes)} sizes in {time.monotonic() - start_time:.1f} s")
    assert_correct(len(sizes) >= STAT_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
