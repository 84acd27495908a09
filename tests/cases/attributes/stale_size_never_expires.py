"""A descriptor that A opened before B's append keeps the old size for mmap, sendfile and splice.

docs/posix.md promises the committed size within about 1 s, or once A takes a lock.
This waits 10 s and takes a lock before each call.
"""

import ctypes
import fcntl
import os
import time

from c_library import LIBC
from case_setup import assert_correct, run_and_exit, start_mounts


SIZE = 1 << 20


def read_mapping(descriptor):
    """Returns 1 if the last byte is readable, and 0 after SIGBUS. mmap.mmap would call fstat."""
    pid = os.fork()
    if pid == 0:
        address = LIBC.mmap(None, ctypes.c_size_t(SIZE), 1, 1, descriptor, ctypes.c_long(0))
        os._exit(ctypes.string_at(address + SIZE - 1, 1) != b"x")
    return int(os.waitpid(pid, 0)[1] == 0)


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        output = os.open(a + "/output", os.O_WRONLY | os.O_CREAT)
        calls = {
            "mmap": read_mapping,
            "sendfile": lambda source: os.sendfile(output, source, 0, 4096),
            "splice": lambda source: os.splice(source, os.pipe()[1], 4096, 0),
            "copy_file_range": lambda source: os.copy_file_range(source, output, 4096, 0),
        }
        descriptors = {name: os.open(f"{a}/{name}", os.O_RDONLY | os.O_CREAT) for name in calls}
        for name in calls:
            with open(f"{b}/{name}", "ab") as file:
                file.write(b"x" * SIZE)
        stale_names = set(calls)
        for _ in range(10):
            time.sleep(1)
            for descriptor in descriptors.values():
                fcntl.lockf(descriptor, fcntl.LOCK_SH)
            stale_names = {name for name in stale_names if calls[name](descriptors[name]) == 0}
        for descriptor in (output, *descriptors.values()):
            os.close(descriptor)
    print(
        "calls with SIGBUS or end of file 10 s after B's close:"
        f" {sorted(stale_names)} {len(stale_names)} of 4"
    )
    assert_correct(not stale_names)


if __name__ == "__main__":
    run_and_exit(run_case)
