"""A chmod undoes the size of an acknowledged extension, so a load raises SIGBUS (D1, D5, PG6).

A has the file open with O_RDWR, and calls fchmod repeatedly. B extends the file by a page. After
that call has returned, A's load from the new page fails: the reply to a chmod has the kernel's
earlier size, and is applied after the raise. FIONREAD only selects the time of the load, because
a load of each page would take the page lease. --control calls fstat instead of fchmod.
"""

import ctypes
import fcntl
import mmap
import multiprocessing
import os
import sys
import termios
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

FILE_COUNT = 3
CALLER_COUNT = 3
DURATION_SECONDS = 40
MAX_SIZE = 1 << 30


def change_mode(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.fstat(descriptor) if IS_CONTROL else os.fchmod(descriptor, 0o644)


def map_file(descriptor):
    """The module mmap refuses a length above the file's size."""
    function = ctypes.CDLL(None).mmap
    function.restype = ctypes.c_void_p
    return function(None, ctypes.c_size_t(MAX_SIZE), mmap.PROT_READ, mmap.MAP_SHARED, descriptor,
                    ctypes.c_long(0))


def extend_and_load(path, remote_path):
    descriptor = os.open(path, os.O_RDWR)
    address = map_file(descriptor)
    end_time = time.monotonic() + DURATION_SECONDS
    for size in range(2 * mmap.PAGESIZE, MAX_SIZE, mmap.PAGESIZE):
        os.truncate(remote_path, size)
        time.sleep(0.003)
        cached_size = int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)),
                                     sys.byteorder)
        is_last = time.monotonic() > end_time
        if cached_size < size or is_last:
            print(f"size={size} cached_size={cached_size}")
            ctypes.string_at(address + size - 1, 1)
        if is_last:
            return


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        jobs, callers = [], []
        for index in range(FILE_COUNT):
            path, remote_path = (mount / str(index) for mount in cluster.get_mount_paths())
            remote_path.write_bytes(bytes(mmap.PAGESIZE))
            jobs.append(multiprocessing.Process(target=extend_and_load, args=(path, remote_path)))
            callers += [multiprocessing.Process(target=change_mode, args=(path,))
                        for _ in range(CALLER_COUNT)]
        for process in jobs + callers:
            process.start()
        while all(job.is_alive() for job in jobs):
            time.sleep(0.1)
        exit_codes = [job.exitcode for job in jobs]
        for process in jobs + callers:
            process.kill()
            process.join()
        print(f"exit_codes={exit_codes}")
        assert_correct(not any(exit_codes))


if __name__ == "__main__":
    run_and_exit(run_case)
