"""The first O_APPEND | O_DSYNC write over 1 MiB stalls for 2 s, and another mount's append lands
inside it.
"""

import os
import threading
import time

from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


RECORD_SIZE = 3 << 20


def run_case():
    """The control leaves out O_DSYNC."""
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        writer_a = os.open(mount_a + "/log", flags if IS_CONTROL else flags | os.O_DSYNC)
        writer_b = os.open(mount_b + "/log", flags)
        start_times = []

        def append_on_b():
            start_times.append(time.monotonic())
            os.write(writer_b, b"B")

        timer = threading.Timer(1.5, append_on_b)
        timer.start()
        start_time = time.monotonic()
        os.write(writer_a, b"A" * RECORD_SIZE)
        end_time = time.monotonic()
        timer.join()
        os.close(writer_a)
        os.close(writer_b)
        offset = read_file(mount_b + "/log").index(b"B")
    overlap = end_time - start_times[0]
    print(
        f"A's append of {RECORD_SIZE} bytes took {end_time - start_time:.2f} s, and ended"
        f" {overlap:.2f} s after the start of B's; B's byte is at offset {offset}"
    )
    assert_correct(offset in (0, RECORD_SIZE) or overlap >= 2)


if __name__ == "__main__":
    run_and_exit(run_case)
