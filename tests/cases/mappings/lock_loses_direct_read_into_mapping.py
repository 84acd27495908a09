"""Another process's lock loses bytes that a local O_DIRECT read puts into a growing mapping (P1).

Each ftruncate returns before its read starts, but leaves a drop of the pages to the next lock.
The source must be on a disk file system. The control has no lock.
"""

import ctypes
import fcntl
import os
import signal
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

PAGE_SIZE = 4096
FILE_SIZE = 100 * MIB


def start_monitor(path):
    process_id = os.fork()
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT) if process_id == 0 else -1
    while process_id == 0:
        if not IS_CONTROL:
            fcntl.lockf(descriptor, fcntl.LOCK_SH, 16)
        time.sleep(0.005)
    return process_id


def copy_file(source_path, target_path):
    source = os.open(source_path, os.O_RDONLY | os.O_DIRECT)
    target = os.open(target_path, os.O_RDWR | os.O_CREAT)
    for size in range(MIB, FILE_SIZE + 1, MIB):
        os.ftruncate(target, size)
        address = map_shared(target, size)
        assert LIBC.read(source, ctypes.c_void_p(address + size - MIB), MIB) == MIB, "short read"
        LIBC.munmap(address, size)
    os.fsync(target)
    os.close(target)
    os.close(source)


def run_case():
    with start_mounts() as (directory, a, b):
        data = os.urandom(FILE_SIZE)
        write_file(directory + "/source", data)
        process_id = start_monitor(a + "/target")
        try:
            copy_file(directory + "/source", a + "/target")
        finally:
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)
        content = read_file(b + "/target")
    wrong_count = sum(content[offset:offset + PAGE_SIZE] != data[offset:offset + PAGE_SIZE]
                      for offset in range(0, FILE_SIZE, PAGE_SIZE))
    print(f"after fsync and close, B reads {wrong_count} wrong pages of {FILE_SIZE // PAGE_SIZE}")
    assert_correct(wrong_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
