"""A store through a fenced handle's mapping reaches the file and overwrites another mount's closed
data (P3, P1).
"""

import ctypes
import errno
import fcntl
import mmap
import os
import subprocess
import time

from c_library import LIBC
from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts


def map_file(path):
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(
        None, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    assert address != ctypes.c_void_p(-1).value, f"mmap: errno={ctypes.get_errno()}"
    return descriptor, address


def store_bytes(address, data):
    """Stores from a child process, and returns False if it gets SIGBUS. The child shares
    the page.
    """
    pid = os.fork()
    if pid == 0:
        ctypes.memmove(address, data, len(data))
        os._exit(0)
    return os.waitpid(pid, 0)[1] == 0


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        with open(b + "/table", "wb") as file:
            file.write(b"initial".ljust(mmap.PAGESIZE))
        # The old job on A holds the lock when its mount is fenced.
        old_descriptor, old_address = map_file(a + "/table")
        fcntl.flock(old_descriptor, fcntl.LOCK_EX)
        subprocess.run(
            [ARENAFS, "fence", "mount-0", "--config", directory + "/arenafs.toml"],
            check=True,
            stdout=subprocess.DEVNULL,
        )

        with open(b + "/table", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"owner-B")

        # A new job on A maps the file. Its loads keep the page in the cache.
        new_descriptor, new_address = map_file(a + "/table")
        for _ in range(0 if IS_CONTROL else 3):
            time.sleep(1.5)
            assert ctypes.string_at(new_address, 7) == b"owner-B"
        is_stored = store_bytes(old_address, b"fenced!")
        LIBC.munmap(old_address, mmap.PAGESIZE)
        old_result = LIBC.close(old_descriptor)
        time.sleep(2)

        # The new job changes other bytes of the page, under the lock.
        fcntl.flock(new_descriptor, fcntl.LOCK_EX)
        ctypes.memmove(new_address + 100, b"new", 3)
        # The mount cannot tell whose store it has refused, so the unlock fails as the close does.
        unlock_result = try_call(fcntl.flock, new_descriptor, fcntl.LOCK_UN)
        LIBC.munmap(new_address, mmap.PAGESIZE)
        new_result = LIBC.close(new_descriptor)
        with open(b + "/table", "rb") as file:
            data = file.read()
        prefix = data[:7]
    print(
        f"the fenced job's store {'succeeded' if is_stored else 'raised SIGBUS'}; close returned "
        f"{old_result} to the fenced job and {new_result} to the new one"
    )
    print(f"B reads {prefix}, expected b'owner-B'")
    print(f"{unlock_result=}; the new job's bytes are {data[100:103]!r}")
    assert_correct(prefix == b"owner-B" and data[100:103] == b"new"
                   and unlock_result == ("ok" if new_result == 0 else os.strerror(errno.EIO)))


if __name__ == "__main__":
    run_and_exit(run_case)
