"""A container's RWF_APPEND write gives EINTR many times in a row while B appends, if another thread
on its mount closes a duplicate of the descriptor. The control closes nothing.
"""

import ctypes
import errno
import os
import threading
import time

from c_library import LIBC
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit

# The time for which the write lease waits for the retry after a close.
RETRY_TIMEOUT_SECONDS = 0.1


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="256M") as cluster:
        path_a, path_b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(path_a, os.O_WRONLY | os.O_CREAT)
        end_time = time.monotonic() + 4

        def append_records() -> None:
            while time.monotonic() < end_time:
                with open(path_b, "ab") as file:
                    file.write(b"b")

        def close_duplicates() -> None:
            while time.monotonic() < end_time and not IS_CONTROL:
                os.close(os.dup(descriptor))
                time.sleep(0.002)

        threads = [threading.Thread(target=target) for target in (append_records, close_duplicates)]
        for thread in threads:
            thread.start()
        buffer = ctypes.create_string_buffer(b"a")
        vector = (ctypes.c_ulong * 2)(ctypes.addressof(buffer), 1)
        retry_counts = [0]
        early_failure_count = 0
        start_time = time.monotonic()
        while time.monotonic() < end_time:
            previous_start_time, start_time = start_time, time.monotonic()
            if LIBC.pwritev2(descriptor, vector, 1, ctypes.c_long(0), os.RWF_APPEND) == 1:
                retry_counts.append(0)
                time.sleep(0.05)
            else:
                assert ctypes.get_errno() == errno.EINTR, f"errno={ctypes.get_errno()}"
                if retry_counts[-1]:
                    duration = time.monotonic() - previous_start_time
                    early_failure_count += duration < RETRY_TIMEOUT_SECONDS
                retry_counts[-1] += 1
        for thread in threads:
            thread.join()
        os.close(descriptor)
    print(f"{len(retry_counts)=} {max(retry_counts)=} {early_failure_count=}")
    # Only a retry that is delayed beyond RETRY_TIMEOUT_SECONDS may fail again.
    assert_correct(early_failure_count == 0)
    assert_correct(max(retry_counts) <= 4)


if __name__ == "__main__":
    run_and_exit(run_case)
