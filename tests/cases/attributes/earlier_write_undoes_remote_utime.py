"""A's earlier write hides and then undoes the modification time that B sets (P2)."""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def run_case():
    """The control commits the write with fsync before B sets the time."""
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        descriptor = os.open(mount_a + "/file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        if IS_CONTROL:
            os.fsync(descriptor)
        time.sleep(0.5)
        os.utime(mount_b + "/file")
        expected_time = os.stat(mount_b + "/file").st_mtime_ns
        times = [os.stat(mount_a + "/file").st_mtime_ns]
        os.close(descriptor)
        times.append(os.stat(mount_b + "/file").st_mtime_ns)
    offsets = [(value - expected_time) // 1000000 for value in times]
    print(f"mtime relative to B's touch: {offsets[0]} ms on A, {offsets[1]} ms on B after close")
    assert_correct(times == [expected_time] * 2)


if __name__ == "__main__":
    run_and_exit(run_case)
