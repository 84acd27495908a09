"""Waiters for a file with many record locks block the leader, which causes elections and stalls all
mounts.
"""

import concurrent
import concurrent.futures
import contextlib
import fcntl
import os
import struct
import threading
import time

from case_calls import MutationProbe
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True


# docs/posix.md allows 10,000 lock ranges per file.
RANGE_COUNT = 9000
WAITER_COUNT = 1000
DURATION_SECONDS = 20


def set_lock(descriptor, command, lock_type, offset, length):
    fcntl.fcntl(
        descriptor, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, length, 0)
    )


def wait_for_lock(path):
    """Waits for the whole file, or with --control for the last locked byte only."""
    offset, length = (2 * (RANGE_COUNT - 1), 1) if IS_CONTROL else (0, 0)
    with contextlib.suppress(OSError), open(path, "rb", 0) as file:
        set_lock(file.fileno(), fcntl.F_OFD_SETLKW, fcntl.F_RDLCK, offset, length)


def run_case():
    threading.stack_size(256 << 10)
    with start_cluster(mounts=3, size="256M") as cluster:
        holder_path, waiter_path, other_path = cluster.get_mount_paths()
        holder = os.open(holder_path / "table", os.O_RDWR | os.O_CREAT)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(
                pool.map(
                    lambda index: set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * index, 1),
                    range(RANGE_COUNT),
                )
            )
        probe = MutationProbe(other_path)
        waiters = [
            threading.Thread(target=wait_for_lock, args=[waiter_path / "table"], daemon=True)
            for _ in range(WAITER_COUNT)
        ]
        for waiter in waiters:
            waiter.start()
        time.sleep(3)

        # The holder releases one record each second.
        end_time = time.monotonic() + DURATION_SECONDS
        index = 0
        while time.monotonic() < end_time:
            with contextlib.suppress(OSError):
                set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, 2 * index, 1)
            index += 1
            time.sleep(1)
        election_count = (
            sum(
                cluster.read_log(name).count("leading term=")
                for name in cluster.get_names("metadata-")
            )
            - 1
        )
        print(f"{index} unlocks; election_count={election_count}")
        with contextlib.suppress(OSError):
            os.close(holder)
        end_time = time.monotonic() + 40
        for waiter in waiters:
            waiter.join(max(0, end_time - time.monotonic()))
        probe.stop_calls()
        assert_correct(election_count == 0)
        assert_correct(not probe.error_names)


if __name__ == "__main__":
    run_and_exit(run_case)
