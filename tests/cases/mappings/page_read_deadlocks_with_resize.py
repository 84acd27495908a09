"""After a remote truncation, a page fault and a local write or fallocate block each other, with no
fault.
"""

import ctypes
import os
import random
import resource
import time

from c_library import LIBC
from case_calls import map_shared, read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


OLD_SIZE = 4000
NEW_SIZE = 100
FALLOC_FL_ZERO_RANGE = 0x10
STALL_DURATION = 10
SEARCH_DURATION = 20
# Before Linux 6.6 a plain write has the same effect, because it goes through the page cache.
USES_WRITE = os.environ.get("ARENAFS_BASELINE_KERNEL") == "1"


def start_child(function, start_time):
    pid = os.fork()
    if pid == 0:
        while time.monotonic() < start_time:
            pass
        os._exit(function())
    return pid


def run_round(path_a, path_b):
    """Returns the duration of both calls, and their exit codes."""
    with open(path_b, "wb") as file:
        file.write(b"x" * OLD_SIZE)
    descriptor = os.open(path_a, os.O_RDWR)
    address = map_shared(descriptor, OLD_SIZE)
    if not IS_CONTROL:
        os.truncate(path_b, NEW_SIZE)

    def load_byte():
        """The byte exists in every version of the file."""
        return int(ctypes.string_at(address + NEW_SIZE - 1, 1) != b"x")

    def change_file():
        if USES_WRITE:
            return int(os.pwrite(descriptor, b"y" * 20, OLD_SIZE) != 20)
        return int(
            LIBC.fallocate(descriptor, FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(10))
            != 0
        )

    start_time = time.monotonic() + 0.01
    pids = [
        start_child(load_byte, start_time),
        start_child(change_file, start_time + random.uniform(0, 0.0005)),
    ]
    exit_codes = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids]
    duration = time.monotonic() - start_time
    LIBC.munmap(address, OLD_SIZE)
    os.close(descriptor)
    return duration, exit_codes


def run_case():
    """The control leaves out B's truncation."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with start_mounts("--size", "256M") as (directory, mount_a, mount_b):
        deadline = time.monotonic() + SEARCH_DURATION
        round_count, duration, exit_codes = 0, 0, [0, 0]
        while time.monotonic() < deadline and duration < STALL_DURATION and exit_codes == [0, 0]:
            round_count += 1
            duration, exit_codes = run_round(f"{mount_a}/{round_count}", f"{mount_b}/{round_count}")
        error_count = read_file(directory + "/log/mount-0.log").count(b"returning EIO")
    print(
        f"round {round_count} took {duration:.1f} s; exit codes of the load and the change:"
        f" {exit_codes}; page reads that failed with EIO: {error_count}"
    )
    assert_correct(error_count == 0)
    assert_correct(exit_codes == [0, 0])


if __name__ == "__main__":
    run_and_exit(run_case)
