"""A nice 19 process on a busy CPU blocks every user's paths through a directory; with --idle they
get EIO.
"""

import os
import signal
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from scenarios.busy_cpu import (BUSY_PROCESS_COUNT, MAX_DELAY_SECONDS, compute_forever,
                                start_user_process)

IS_CPU_HEAVY = True
ROUND_COUNT = 3


def poll_and_compute(path, ready_writer):
    """Polls the absent `path` for 1.5 s, and then runs a computation at low priority."""
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline:
        os.path.exists(path)
        time.sleep(0.01)
    # Lets the kernel's entry expire, so that the last poll sends a request.
    time.sleep(0.3)
    if "--idle" in sys.argv:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    elif not IS_CONTROL:
        os.nice(19)
    os.path.exists(path)
    os.write(ready_writer, b".")
    compute_forever()


def measure_delay(a, b, name, cpu):
    """Returns the duration and the error of a stat of an unrelated file after B has
    created `name`.
    """
    ready_reader, ready_writer = os.pipe()
    pid = start_user_process(cpu, lambda: poll_and_compute(f"{a}/{name}", ready_writer))
    try:
        os.close(ready_writer)
        if not os.read(ready_reader, 1):
            raise RuntimeError("the unprivileged process failed")
        os.mknod(f"{b}/{name}")
        start_time = time.monotonic()
        error = None
        try:
            os.stat(a + "/other/file")
        except OSError as exception:
            error = exception.strerror
        return time.monotonic() - start_time, error
    finally:
        os.close(ready_reader)
        os.kill(pid, signal.SIGKILL)
        os.sched_setaffinity(pid, os.sched_getaffinity(0))
        os.waitpid(pid, 0)


def check_delay():
    cpus = sorted(os.sched_getaffinity(0))
    # The cluster and the measuring process never use the busy CPU.
    os.sched_setaffinity(0, cpus[:-1])
    with start_mounts("--size", "256M") as (_, a, b):
        os.mkdir(b + "/other")
        os.mknod(b + "/other/file")
        busy_pids = [
            start_user_process(cpus[-1], compute_forever) for _ in range(BUSY_PROCESS_COUNT)
        ]
        try:
            for index in range(ROUND_COUNT):
                delay, error = measure_delay(a, b, f"flag{index}", cpus[-1])
                print(f"stat of an unrelated file took {delay:.2f} s, error: {error}")
                assert_correct(delay <= MAX_DELAY_SECONDS)
        finally:
            for pid in busy_pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)


if __name__ == "__main__":
    run_and_exit(check_delay)
