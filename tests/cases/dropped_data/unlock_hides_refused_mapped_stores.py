"""An idle descriptor from before a fence makes the mount refuse the mapped stores of later jobs.
Their unlock succeeds, and the next holder of the lock reads the old bytes.
"""

import ctypes
import fcntl
import os

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def increment_counter(path):
    """Returns the outcomes of the unlocks and of the close."""
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, 4096)
    outcomes = []
    for _ in range(5):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        ctypes.c_uint8.from_address(address).value += 1
        outcomes.append(try_call(fcntl.lockf, descriptor, fcntl.LOCK_UN))
    LIBC.munmap(address, 4096)
    return outcomes, try_call(os.close, descriptor)


def run_case():
    """--control closes the idle descriptor after the fence."""
    with start_cluster(mounts=2, size="256M") as cluster:
        paths = [mount_path / "counter" for mount_path in cluster.get_mount_paths()]
        write_file(paths[1], bytes(4096))
        idle_descriptor = os.open(paths[0], os.O_RDWR)
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        if IS_CONTROL:
            try_call(os.close, idle_descriptor)
        outcomes, close_outcome = increment_counter(paths[0])
        counter = read_file(paths[1])[0]
        print(f"unlocks: {outcomes}, close: {close_outcome}, counter={counter} on mount-1")
        if not IS_CONTROL:
            try_call(os.close, idle_descriptor)
        assert_correct(counter >= outcomes.count("ok"))


if __name__ == "__main__":
    run_and_exit(run_case)
