"""The same rename of one file returns 0 on two mounts, and a RENAME_EXCHANGE returns 0 without
effect (P2).
"""

import contextlib
import ctypes
import multiprocessing
import os

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


WORKER_COUNT = 3
JOB_COUNT = 600
EXCHANGE_ROUND_COUNT = 30
EXCHANGES_PER_WORKER = 20
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def claim_jobs(mount):
    """Returns the number of successful renames from queued/N to running/N."""
    claim_count = 0
    for index in range(JOB_COUNT):
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{mount}/queued/{index}", f"{mount}/running/{index}")
            claim_count += 1
    return claim_count


def exchange_files(mount):
    for _ in range(EXCHANGES_PER_WORKER):
        if (
            LIBC.renameat2(
                AT_FDCWD,
                f"{mount}/left".encode(),
                AT_FDCWD,
                f"{mount}/right".encode(),
                RENAME_EXCHANGE,
            )
            != 0
        ):
            raise OSError(ctypes.get_errno(), "renameat2")


def check_renames():
    with start_mounts("--size", "256M", mount_count=WORKER_COUNT) as (_, *mounts):
        root = mounts[0]
        # With --control, all workers use one mount, whose kernel serializes the calls.
        worker_mounts = [root] * WORKER_COUNT if IS_CONTROL else mounts
        os.mkdir(root + "/queued")
        os.mkdir(root + "/running")
        for name in ["left", "right"] + [f"queued/{index}" for index in range(JOB_COUNT)]:
            os.mknod(f"{root}/{name}")
        with multiprocessing.Pool(WORKER_COUNT) as pool:
            claim_count = sum(pool.map(claim_jobs, worker_mounts, 1))
            # The number of exchanges in a round is even, so each name must keep its inode.
            wrong_round_count = 0
            for _ in range(EXCHANGE_ROUND_COUNT):
                expected_inode = os.stat(root + "/left").st_ino
                pool.map(exchange_files, worker_mounts, 1)
                wrong_round_count += os.stat(root + "/left").st_ino != expected_inode
    print(f"successful renames: {claim_count}, expected {JOB_COUNT}")
    print(f"rounds with a lost exchange: {wrong_round_count} of {EXCHANGE_ROUND_COUNT}")
    assert_correct(claim_count == JOB_COUNT)
    assert_correct(wrong_round_count == 0)


if __name__ == "__main__":
    run_and_exit(check_renames)
