"""A mapped read under a lock gets SIGBUS below the size that another mount has set.

A process of low priority repeats fchmod, so its reply is the first to carry the new size, and
the kernel applies that late. The control runs no fchmod.
"""

import ctypes
import fcntl
import multiprocessing
import os
import resource
import signal
import time

from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

PAGE_SIZE = os.sysconf("SC_PAGE_SIZE")
MAPPING_SIZE = 1 << 28
DURATION = 5


def change_modes(path, cpu):
    descriptor = os.open(path, os.O_RDONLY)
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        os.fchmod(descriptor, 0o644)


def occupy_cpu(cpu):
    os.sched_setaffinity(0, {cpu})
    while True:
        deadline = time.monotonic() + 0.01
        while time.monotonic() < deadline:
            pass
        time.sleep(0.0005)


def read_extensions(path, remote_path):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    descriptor = os.open(path, os.O_RDWR)
    remote_descriptor = os.open(remote_path, os.O_RDWR)
    address = map_shared(descriptor, MAPPING_SIZE)
    deadline = time.monotonic() + DURATION
    for size in range(PAGE_SIZE, MAPPING_SIZE, PAGE_SIZE):
        fcntl.lockf(remote_descriptor, fcntl.LOCK_EX)
        os.ftruncate(remote_descriptor, size)
        fcntl.lockf(remote_descriptor, fcntl.LOCK_UN)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        ctypes.string_at(address + size - 1, 1)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        if time.monotonic() >= deadline:
            return


def run_case():
    cpus = sorted(os.sched_getaffinity(0))
    cpu = cpus[os.getpid() % len(cpus)]
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(a + "/table", b"")
        reader = multiprocessing.Process(target=read_extensions, args=(a + "/table", b + "/table"))
        processes = [reader, multiprocessing.Process(target=occupy_cpu, args=(cpu,))]
        if not IS_CONTROL:
            processes.append(multiprocessing.Process(target=change_modes, args=(a + "/table", cpu)))
        try:
            for process in processes:
                process.start()
            reader.join()
        finally:
            for process in processes:
                process.kill()
                process.join()
    print(f"exit code of the reader: {reader.exitcode}")
    assert reader.exitcode in (0, -signal.SIGBUS)
    assert_correct(reader.exitcode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
