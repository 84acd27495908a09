"""Two mounts resize a file with ftruncate(2), and several programs on the first one read it with
sendfile(2). Without any fault, one ftruncate then waits for as long as the readers continue, also
beyond operation_timeout and after the other mount has stopped. Every sendfile gives EINTR
meanwhile, and a program that repeats it never ends (R20, D1).

--control leaves out the truncations of the second mount.
"""

import ctypes
import multiprocessing
import os
import random
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from harness import LIBC

IS_CPU_HEAVY = True
READER_COUNT = 8
MAX_SIZE = 192 * KIB
RUN_SECONDS = 10
MAX_CALL_SECONDS = 15


def repeat_truncations(path: Path, progress_time: Synchronized) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(descriptor, random.randrange(8 * KIB, MAX_SIZE))
        progress_time.value = time.monotonic()
        time.sleep(random.uniform(0, 0.005))


def repeat_transfers(path: Path) -> None:
    source, target = os.open(path, os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    while True:
        offset = ctypes.c_long(random.randrange(MAX_SIZE))
        LIBC.sendfile(target, source, ctypes.byref(offset), MAX_SIZE // 2)
        time.sleep(random.uniform(0, 0.005))


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        paths = [mount / "frame" for mount in cluster.get_mount_paths()]
        paths[0].write_bytes(b"x" * MAX_SIZE)
        progress_times = [multiprocessing.Value("d", time.monotonic()) for _ in paths]
        jobs = [multiprocessing.Process(target=repeat_truncations, args=arguments)
                for arguments in zip(paths[:1] if IS_CONTROL else paths, progress_times)]
        jobs += [multiprocessing.Process(target=repeat_transfers, args=paths[:1])
                 for _ in range(READER_COUNT)]
        end_time = time.monotonic() + RUN_SECONDS
        try:
            for job in jobs:
                job.start()
            while (progress_times[0].value < end_time
                   and time.monotonic() - progress_times[0].value < MAX_CALL_SECONDS):
                time.sleep(0.1)
            wait_seconds = time.monotonic() - progress_times[0].value
            assert all(job.is_alive() for job in jobs)
        finally:
            for job in reversed(jobs):
                job.kill()
                job.join()
        print(f"the last ftruncate has waited for {wait_seconds:.1f} s")
        assert_correct(wait_seconds < MAX_CALL_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
