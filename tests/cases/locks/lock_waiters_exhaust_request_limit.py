"""More than 4,096 lock waiters on one mount delay its other calls."""

import contextlib
import fcntl
import os
import resource
import statistics
import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True


WAITER_COUNT = 3500 if IS_CONTROL else 5000


def run_case():
    """--control has fewer waiters than the leader's limit for one member."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    threading.stack_size(256 << 10)
    with start_cluster(mounts=1, size="256M") as cluster:
        root = cluster.get_mount_path(0)
        holder = os.open(root / "lock", os.O_CREAT | os.O_RDWR)
        fcntl.flock(holder, fcntl.LOCK_EX)
        descriptors = [os.open(root / "lock", os.O_RDONLY) for _ in range(WAITER_COUNT)]

        def wait_for_lock(descriptor):
            with contextlib.suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_SH)

        threads = [
            threading.Thread(target=wait_for_lock, args=(descriptor,), daemon=True)
            for descriptor in descriptors
        ]
        for thread in threads:
            thread.start()
        time.sleep(3)
        durations, deadline = [], time.monotonic() + 10
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            (root / f"directory-{len(durations)}").mkdir()
            durations.append(time.monotonic() - start_time)
        start_time = time.monotonic()
        fcntl.flock(holder, fcntl.LOCK_UN)
        print(
            f"{len(durations)} mkdir calls, median={statistics.median(durations):.3f} s; "
            f"unlock: {time.monotonic() - start_time:.2f} s"
        )
        for thread in threads:
            thread.join(max(0, start_time + 20 - time.monotonic()))
        print(f"{sum(thread.is_alive() for thread in threads)} waiters remain")
        assert_correct(statistics.median(durations) <= 0.1)


if __name__ == "__main__":
    run_and_exit(run_case)
