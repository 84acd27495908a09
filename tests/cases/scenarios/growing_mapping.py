"""Mappings of a file up to the size that fstat returns."""

import ctypes
import mmap
import multiprocessing
import os
import resource
import signal
import time

from c_library import LIBC
from case_calls import write_file
from case_setup import IS_CONTROL, assert_correct, start_mounts


def map_shared(descriptor, length, protection=mmap.PROT_READ | mmap.PROT_WRITE):
    address = LIBC.mmap(None, length, protection, mmap.MAP_SHARED, descriptor, 0)
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return address


PAGE_SIZE = 4096
MAPPING_SIZE = 1 << 30
DURATION = 8


def append_pages(path, open_flags):
    descriptor = os.open(path, open_flags)
    os.lseek(descriptor, 0, os.SEEK_END)
    for _ in range(MAPPING_SIZE // PAGE_SIZE // 4):
        os.write(descriptor, b"x" * PAGE_SIZE)


def poll_status(path):
    while True:
        os.stat(path)
        time.sleep(0.0005)


def read_last_byte(path):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    descriptor = os.open(path, os.O_RDONLY)
    address = map_shared(descriptor, MAPPING_SIZE, mmap.PROT_READ)
    while True:
        ctypes.string_at(address + os.fstat(descriptor).st_size - 1, 1)


def run_case(open_flags=os.O_WRONLY | os.O_APPEND):
    """The file only grows. The control runs the appender on the other mount."""
    signal_count = 0
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        path = mount_a + "/cache"
        write_file(path, b"x" * PAGE_SIZE)
        appended_path = mount_b + "/cache" if IS_CONTROL else path
        processes = [
            multiprocessing.Process(target=append_pages, args=(appended_path, open_flags)),
            multiprocessing.Process(target=poll_status, args=(path,)),
        ]
        try:
            for process in processes:
                process.start()
            deadline = time.monotonic() + DURATION
            while time.monotonic() < deadline:
                reader = multiprocessing.Process(target=read_last_byte, args=(path,))
                processes.append(reader)
                reader.start()
                reader.join(deadline - time.monotonic())
                signal_count += reader.exitcode == -signal.SIGBUS
        finally:
            for process in processes:
                process.kill()
                process.join()
    print(f"readers killed by SIGBUS in {DURATION} s: {signal_count}")
    assert_correct(signal_count == 0)
