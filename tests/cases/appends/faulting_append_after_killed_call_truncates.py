"""As container_faulting_append_truncates, right after SIGKILL has ended a fallocate (P1)."""

import ctypes
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from case_calls import read_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit
from scenarios.io_uring_writes import submit_write

DURATION_SECONDS = 5
FALLOC_FL_KEEP_SIZE = 1


def start_allocations(descriptor: int) -> int:
    pid = os.fork()
    while pid == 0:
        LIBC.fallocate(descriptor, FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(1))
    return pid


def run_case() -> None:
    with (start_cluster_for_container(mounts=2, size="64M") as cluster,
          ThreadPoolExecutor(1) as executor):
        a, b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(a, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        deadline = time.monotonic() + DURATION_SECONDS

        def fail_appends() -> None:
            while time.monotonic() < deadline:
                submit_write(descriptor, address=0, length=4096)

        failing = executor.submit(fail_appends)
        record_count = 0
        while time.monotonic() < deadline:
            with open(b, "ab", buffering=0) as file:
                record_count += file.write(b"x")
            pid = start_allocations(descriptor)
            time.sleep(random.uniform(0, 0.003))
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
        failing.result()
        os.close(descriptor)
        size = len(read_file(b))
    print(f"{size=} after {record_count=}")
    assert_correct(size == record_count)


if __name__ == "__main__":
    run_and_exit(run_case)
