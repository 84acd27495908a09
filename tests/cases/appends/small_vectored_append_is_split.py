"""An O_APPEND writev of 30 KB in 300 buffers is interleaved with another mount's appends."""

import os
import threading
import time

from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


BUFFER_SIZE = 100
RECORD_SIZE = 30000
RECORD_COUNT = 300


def append_records(path, byte):
    """The control passes each record as one buffer."""
    buffers = (
        [byte * RECORD_SIZE] if IS_CONTROL else [byte * BUFFER_SIZE] * (RECORD_SIZE // BUFFER_SIZE)
    )
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(RECORD_COUNT):
        os.writev(descriptor, buffers)
        time.sleep(0.001)
    os.close(descriptor)


def run_case():
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        threads = [
            threading.Thread(target=append_records, args=(mount + "/log", byte))
            for mount, byte in ((mount_a, b"A"), (mount_b, b"B"))
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        content = read_file(mount_b + "/log")
    if len(content) != 2 * RECORD_COUNT * RECORD_SIZE:
        raise OSError(f"unexpected size={len(content)}")
    mixed_count = sum(
        len(set(content[offset:offset + RECORD_SIZE])) > 1
        for offset in range(0, len(content), RECORD_SIZE)
    )
    print(f"records with bytes of both mounts: {mixed_count} of {2 * RECORD_COUNT}")
    assert_correct(mixed_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
