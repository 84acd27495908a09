"""Delays a thread for long times wherever it wakes, as an overloaded machine does."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Iterator

CPU_SECONDS_BEFORE_STARVATION = 0.0003


def spin_on_cpu(cpu: int) -> None:
    os.sched_setaffinity(0, {cpu})
    while True:
        pass


@contextlib.contextmanager
def occupy_cpu(process_count: int = 2) -> Iterator[int]:
    """Yields the number of a CPU on which `process_count` busy loops run."""
    cpus = sorted(os.sched_getaffinity(0))
    cpu = cpus[os.getpid() % len(cpus)]
    processes = [multiprocessing.Process(target=spin_on_cpu, args=(cpu,))
                 for _ in range(process_count)]
    for process in processes:
        process.start()
    try:
        yield cpu
    finally:
        for process in processes:
            process.kill()
            process.join()


def starve_thread(cpu: int) -> None:
    """Gives the calling thread only the time of `cpu` that the busy loops leave."""
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    # At its weight, the scheduler repays this time with a delay that is 700 times as long.
    end_time = time.thread_time() + CPU_SECONDS_BEFORE_STARVATION
    while time.thread_time() < end_time:
        pass
