"""sendfile returns zeros that nobody wrote when another mount truncates a log that this mount
appends to (P4).
"""

import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


DURATION = 15
APPENDER_COUNT = 3
MAX_READ_SIZE = 1 << 20


def append_lines(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * 99 + b"\n")


def rotate_log(path):
    """Empties the log in place, as logrotate's copytruncate does."""
    while True:
        time.sleep(0.05)
        os.truncate(path, 0)


def start_child(function, path):
    pid = os.fork()
    if pid == 0:
        try:
            function(path)
        finally:
            os._exit(1)
    return pid


def run_case():
    """The control truncates through mount A."""
    call_count, wrong_count, max_zero_count = 0, 0, 0
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        source = os.open(mount_a + "/log", os.O_RDONLY | os.O_CREAT)
        target = os.memfd_create("copy")
        pids = [start_child(append_lines, mount_a + "/log") for _ in range(APPENDER_COUNT)]
        pids.append(start_child(rotate_log, (mount_a if IS_CONTROL else mount_b) + "/log"))
        try:
            deadline = time.monotonic() + DURATION
            while time.monotonic() < deadline:
                os.lseek(target, 0, os.SEEK_SET)
                zero_count = os.pread(
                    target, os.sendfile(target, source, 0, MAX_READ_SIZE), 0
                ).count(0)
                call_count += 1
                wrong_count += zero_count > 0
                max_zero_count = max(max_zero_count, zero_count)
                time.sleep(0.001)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
            os.close(source)
    print(
        f"sendfile calls that returned zeros: {wrong_count} of {call_count}; most zeros in one:"
        f" {max_zero_count}"
    )
    assert_correct(wrong_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
