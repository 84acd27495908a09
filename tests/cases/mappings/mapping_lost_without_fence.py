"""A lost quorum drops a mapping's stores with no fence, and its munmap and close succeed (P1)."""

import contextlib
import ctypes
import json
import mmap
import os
import signal
import subprocess
import time

from c_library import LIBC
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts


FILE_SIZE = 2 * mmap.PAGESIZE


def signal_replicas(directory, signal_number):
    for index in (0, 1):
        with open(f"{directory}/run/metadata-{index}.pid") as file:
            os.kill(int(file.read()), signal_number)


def map_file(path):
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(
        None, FILE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    assert address != ctypes.c_void_p(-1).value, f"mmap: errno={ctypes.get_errno()}"
    return descriptor, address


def wait_until_writable(path):
    deadline = time.monotonic() + 30
    while True:
        with contextlib.suppress(OSError):
            return os.utime(path)
        assert time.monotonic() < deadline, f"{path} did not recover in 30 s"
        time.sleep(0.1)


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        with open(a + "/image", "wb") as file:
            file.write(b"old".ljust(FILE_SIZE))
        # Two jobs on one node map the file. Only the first stores to it.
        first_descriptor, first_address = map_file(a + "/image")
        second_descriptor, second_address = map_file(a + "/image")
        ctypes.memmove(first_address, b"new", 3)
        try:
            if not IS_CONTROL:
                signal_replicas(directory, signal.SIGSTOP)
                time.sleep(7)
            LIBC.munmap(second_address, FILE_SIZE)
            second_result = LIBC.close(second_descriptor)
        finally:
            signal_replicas(directory, signal.SIGCONT)
        wait_until_writable(a)
        wait_until_writable(b)

        results = [LIBC.munmap(first_address, FILE_SIZE), LIBC.close(first_descriptor)]
        time.sleep(2)
        with open(b + "/image", "rb") as file:
            prefix = file.read(3)
        events = json.loads(
            subprocess.check_output(
                [ARENAFS, "events", "--json", "--config", directory + "/arenafs.toml"]
            )
        )
    print(
        f"close of the second job returned {second_result}; events: "
        f"{[event['kind'] for event in events]}"
    )
    print(f"munmap and close of the first job returned {results}; B reads {prefix}")
    assert_correct(results != [0, 0] or prefix == b"new")


if __name__ == "__main__":
    run_and_exit(run_case)
