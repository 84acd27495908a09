"""A low-priority process that once read a mapping blocks the file's writes and stat calls."""

import ctypes
import mmap
import multiprocessing
import os
import sys
import threading
import time

from c_library import LIBC
from case_calls import write_file
from case_priorities import spin_on_cpu
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

IS_CPU_HEAVY = True


def map_shared(descriptor, length, protection=mmap.PROT_READ | mmap.PROT_WRITE):
    address = LIBC.mmap(None, length, protection, mmap.MAP_SHARED, descriptor, 0)
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return address


LOAD_PROCESS_COUNT = int(os.environ.get("LOAD_PROCESS_COUNT", 4))
MAX_DURATION = 1


def run_background_job(path, cpu, pipe):
    """Reads one byte through a mapping, closes the file, and then only computes."""
    descriptor = os.open(path, os.O_RDONLY)
    address = map_shared(descriptor, 4096, mmap.PROT_READ)
    ctypes.string_at(address, 1)
    LIBC.munmap(address, 4096)
    os.close(descriptor)
    os.write(pipe, b"1")
    if not IS_CONTROL:
        os.nice(19)
        if "--nice" not in sys.argv:
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    spin_on_cpu(cpu)


def measure_call(durations, function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    durations[function.__name__] = round(time.monotonic() - start_time, 2)


def run_case():
    """The control runs the background job at normal priority, under the same load."""
    cpus = os.sched_getaffinity(0)
    busy_cpu = max(cpus)
    os.sched_setaffinity(0, cpus - {busy_cpu})
    with start_mounts("--size", "256M") as (_, mount_a, _):
        path = mount_a + "/log"
        write_file(path, b"first line\n")
        read_end, write_end = os.pipe()
        processes = [
            multiprocessing.Process(target=spin_on_cpu, args=(busy_cpu,))
            for _ in range(LOAD_PROCESS_COUNT)
        ]
        processes.append(
            multiprocessing.Process(target=run_background_job, args=(path, busy_cpu, write_end))
        )
        log = os.open(path, os.O_WRONLY | os.O_APPEND)
        try:
            for process in processes:
                process.start()
            os.read(read_end, 1)
            time.sleep(0.5)
            durations = {}
            appender = threading.Thread(
                target=measure_call, args=(durations, os.write, log, b"next line\n")
            )
            appender.start()
            time.sleep(0.1)
            measure_call(durations, os.stat, path)
            appender.join()
        finally:
            for process in processes:
                process.kill()
                process.join()
            os.close(log)
    print("seconds for each call:", durations)
    assert_correct(max(durations.values()) <= MAX_DURATION)


if __name__ == "__main__":
    run_and_exit(run_case)
