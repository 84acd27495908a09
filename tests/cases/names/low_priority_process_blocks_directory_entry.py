"""A process whose priority drops after its lookup of a directory delays every path through the
parent, once B has renamed that directory.
"""

import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from scenarios.busy_cpu import (BUSY_PROCESS_COUNT, MAX_DELAY_SECONDS, compute_forever,
                                start_user_process)

IS_CPU_HEAVY = True


def look_up_and_compute(path: str, ready_writer: int) -> None:
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline:
        os.stat(path)
        time.sleep(0.01)
    # Lets the kernel's entry expire. The last request of the next call is then the LOOKUP.
    time.sleep(0.3)
    os.open(path, os.O_PATH)
    if not IS_CONTROL:
        os.nice(19)
    os.write(ready_writer, b".")
    compute_forever()


def check_delay() -> None:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:-1])
    with start_mounts("--size", "64M") as (_, a, b):
        os.mkdir(b + "/shot")
        os.mknod(b + "/other")
        ready_reader, ready_writer = os.pipe()
        pids = [start_user_process(cpus[-1], compute_forever) for _ in range(BUSY_PROCESS_COUNT)]
        try:
            pids.append(start_user_process(
                cpus[-1], lambda: look_up_and_compute(a + "/shot", ready_writer)))
            os.close(ready_writer)
            if not os.read(ready_reader, 1):
                raise RuntimeError("the unprivileged process failed")
            os.rename(b + "/shot", b + "/renamed")
            start_time = time.monotonic()
            os.stat(a + "/other")
            delay = time.monotonic() - start_time
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
                os.sched_setaffinity(pid, cpus)
                os.waitpid(pid, 0)
    print(f"stat of an unrelated file took {delay:.2f} s")
    assert_correct(delay <= MAX_DELAY_SECONDS)


if __name__ == "__main__":
    run_and_exit(check_delay)
