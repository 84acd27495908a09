"""If no refresh reaches the file, the proof of a terminated fallocate never ends. An append that
gives EFAULT later erases a record that B closed after the termination (P1).
The control lets each call complete.
"""

import ctypes
import os
import random
import signal
import time

from case_calls import libc, read_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from failed_io_uring_append_truncates import submit_write

FILE_COUNT = 100
FALLOC_FL_KEEP_SIZE = 1


def run_allocations(descriptor: int) -> None:
    pid = os.fork()
    while pid == 0:
        libc.fallocate(descriptor, FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(1))
        if IS_CONTROL:
            os._exit(0)
    if not IS_CONTROL:
        time.sleep(random.uniform(0, 0.005))
        os.kill(pid, signal.SIGTERM)
    os.waitpid(pid, 0)


def run_case() -> bool:
    with start_cluster(mounts=2, size="256M") as cluster:
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child",
                                  "setpriv", "--bounding-set=-dac_read_search")
        a, b = cluster.get_mount_paths()
        paths = {}
        for index in range(FILE_COUNT):
            descriptor = os.open(a / str(index),
                                 os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
            paths[descriptor] = (b / str(index)).rename(b / f"{index}.old")
            paths[descriptor].write_bytes(b"record")
            run_allocations(descriptor)
        time.sleep(5)
        lost_count = 0
        for descriptor, path in paths.items():
            path.write_bytes(b"record of B")
            submit_write(descriptor, address=0, length=4096)
            os.close(descriptor)
            lost_count += read_file(path) != b"record of B"
    print(f"{lost_count=} of {FILE_COUNT}")
    return lost_count > 0


if __name__ == "__main__":
    run_and_exit(run_case)
