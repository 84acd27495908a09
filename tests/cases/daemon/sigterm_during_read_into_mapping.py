"""SIGTERM during reads into a shared mapping hangs the daemon and the readers.

The daemon's own store waits for a page fault that it no longer serves.
The control reads into anonymous memory.
"""

import ctypes
import itertools
import os
import signal
import time

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

PROCESS_COUNT = 8
ROUND_COUNT = 2
TIMEOUT_SECONDS = 15


def read_into_mapping(directory, index):
    source = os.open(directory / "source", os.O_RDONLY)
    target = os.open(directory / f"target-{index}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, MIB)
    address = ctypes.c_void_p(map_shared(target, MIB))
    destination = ctypes.create_string_buffer(MIB) if IS_CONTROL else address
    for offset in itertools.cycle(range(100)):
        if LIBC.pread(source, destination, MIB, ctypes.c_long(offset)) < 0:
            return


def start_reader(directory, index):
    process_id = os.fork()
    if process_id == 0:
        try:
            read_into_mapping(directory, index)
        finally:
            os._exit(0)
    return process_id


def run_case():
    with start_cluster(mounts=1) as cluster:
        directory = cluster.get_mount_path(0)
        write_file(directory / "source", os.urandom(2 * MIB))
        for round_index in range(ROUND_COUNT):
            process_ids = [start_reader(directory, index) for index in range(PROCESS_COUNT)]
            time.sleep(1)
            cluster.send_signal(signal.SIGTERM, "mount-0")
            start_time = time.monotonic()
            while cluster.is_running("mount-0") and time.monotonic() < start_time + TIMEOUT_SECONDS:
                time.sleep(0.05)
            is_running = cluster.is_running("mount-0")
            print(f"round {round_index}: {time.monotonic() - start_time:.1f} s after SIGTERM, "
                  f"is_running={is_running}")
            if is_running:
                cluster.kill("mount-0")
            for process_id in process_ids:
                os.waitpid(process_id, 0)
            assert_correct(not is_running)
            cluster.start()


if __name__ == "__main__":
    run_and_exit(run_case)
