"""ftruncate gives EPERM if another process opens the file with O_DIRECT meanwhile."""

import collections
import multiprocessing
import os
import random
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

ROUND_COUNT = 600
MAX_DELAY_SECONDS = 0.0003


def spin_randomly():
    end_time = time.monotonic() + random.uniform(0, MAX_DELAY_SECONDS)
    while time.monotonic() < end_time:
        pass


def open_files(mount, barrier):
    for index in range(ROUND_COUNT):
        barrier.wait(30)
        spin_randomly()
        os.close(os.open(f"{mount}/{index}", os.O_RDONLY | (0 if IS_CONTROL else os.O_DIRECT)))


def run_case():
    outcomes = collections.Counter()
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        barrier = multiprocessing.Barrier(2)
        reader = multiprocessing.Process(target=open_files, args=(mount, barrier))
        reader.start()
        for index in range(ROUND_COUNT):
            with open(f"{mount}/{index}", "wb") as file:
                barrier.wait(30)
                spin_randomly()
                try:
                    os.ftruncate(file.fileno(), 4096)
                    outcomes["success"] += 1
                except OSError as error:
                    outcomes[error.strerror] += 1
        reader.join()
    print(f"outcomes of ftruncate: {dict(outcomes)}")
    assert_correct(outcomes["success"] == ROUND_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
