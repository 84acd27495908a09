"""One mount appends to a log, and another one truncates it and reads it with sendfile(2). A page
load passes the truncation, so sendfile returns zeros that the file has never had (D5).

Each log has one reader, which excludes N214. The control truncates on the appending mount.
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
LOG_COUNT = 6
RUN_SECONDS = 10


def repeat_appends(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * random.randrange(1, 20 * KIB))
        os.fsync(descriptor)


def repeat_truncations(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.ftruncate(descriptor, 0)
        time.sleep(random.uniform(0, 0.05))


def repeat_transfers(path: Path, transfer_count: Synchronized, wrong_count: Synchronized) -> None:
    source, target = os.open(path, os.O_RDONLY), os.memfd_create("target")
    while True:
        os.lseek(target, 0, os.SEEK_SET)
        length = LIBC.sendfile(target, source, ctypes.byref(ctypes.c_long(0)), 128 * KIB)
        if length > 0:
            transfer_count.value += 1
            if b"\0" in os.pread(target, length, 0):
                wrong_count.value += 1
        time.sleep(random.uniform(0, 0.002))


def run_case() -> None:
    with start_cluster(mounts=2, size="1G") as cluster:
        counts = [multiprocessing.RawValue("q") for _ in range(2)]
        jobs = []
        for index in range(LOG_COUNT):
            local, remote = (mount / f"log-{index}" for mount in cluster.get_mount_paths())
            local.write_bytes(b"x")
            jobs += [multiprocessing.Process(target=target, args=arguments)
                     for target, arguments in (
                         (repeat_appends, [remote]),
                         (repeat_truncations, [remote if IS_CONTROL else local]),
                         (repeat_transfers, [local, *counts]))]
        try:
            for job in jobs:
                job.start()
            time.sleep(RUN_SECONDS)
            assert all(job.is_alive() for job in jobs)
        finally:
            for job in jobs:
                job.kill()
            for job in jobs:
                job.join()
        transfer_count, wrong_count = (count.value for count in counts)
        print(f"{wrong_count} of {transfer_count} transfers returned zeros")
        assert transfer_count > 0
        assert_correct(wrong_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
