"""Without the array, fsync of a mapped file waits for twice `operation_timeout`.

The control stores the same bytes with pwrite(2).
"""

import ctypes
import os
import time

from c_library import LIBC
from case_calls import map_shared, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

PAGE_COUNT = 300
STRIDE = 8192
OPERATION_TIMEOUT_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=1, size="1G") as cluster:
        cluster.set_timers(operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s")
        paths = cluster.insert_proxies([0])
        descriptor = os.open(cluster.get_mount_path(0) / "cache", os.O_RDWR | os.O_CREAT)
        os.pwrite(descriptor, b"x", PAGE_COUNT * STRIDE)
        os.fsync(descriptor)
        address = map_shared(descriptor, PAGE_COUNT * STRIDE)
        for index in range(0 if IS_CONTROL else PAGE_COUNT):
            ctypes.memset(address + index * STRIDE, 1, 1)
        paths.array.set_policy(BLACK_HOLE)
        for index in range(PAGE_COUNT if IS_CONTROL else 0):
            os.pwrite(descriptor, b"\1", index * STRIDE)
        start_time = time.monotonic()
        result = try_call(os.fsync, descriptor)
        duration = time.monotonic() - start_time
        print(f"fsync: {result} after {duration:.1f} s")
        paths.array.set_policy(FORWARD)
        LIBC.munmap(address, PAGE_COUNT * STRIDE)
        try_call(os.close, descriptor)
    assert_correct(duration <= 1.5 * OPERATION_TIMEOUT_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
