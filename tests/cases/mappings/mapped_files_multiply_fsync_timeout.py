"""Without the array, fsync of the n-th mapped file waits n times `operation_timeout`.

The control has too few dirty pages to fill the kernel's background queue.
"""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from case_calls import map_shared, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

FILE_COUNT = 3
STRIDE = 8192
FILE_SIZE = (20 if IS_CONTROL else 300) * STRIDE
OPERATION_TIMEOUT_SECONDS = 10


def measure_fsync(index: int, descriptor: int) -> float:
    time.sleep(0.1 * index)
    start_time = time.monotonic()
    try_call(os.fsync, descriptor)
    return round(time.monotonic() - start_time, 1)


def run_case() -> None:
    with start_cluster(mounts=1, size="1G") as cluster, ThreadPoolExecutor(FILE_COUNT) as pool:
        cluster.set_timers(operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s")
        network = cluster.insert_proxies([0])
        addresses = {}
        for index in range(FILE_COUNT):
            descriptor = os.open(cluster.get_mount_path(0) / str(index), os.O_RDWR | os.O_CREAT)
            os.pwrite(descriptor, b"x", FILE_SIZE)
            os.fsync(descriptor)
            addresses[descriptor] = map_shared(descriptor, FILE_SIZE)
        for address in addresses.values():
            for offset in range(0, FILE_SIZE, STRIDE):
                ctypes.memset(address + offset, 1, 1)
        network.array.set_policy(BLACK_HOLE)
        durations = list(pool.map(measure_fsync, range(FILE_COUNT), addresses))
        print(f"fsync durations: {durations}")
        network.array.set_policy(FORWARD)
        for descriptor, address in addresses.items():
            LIBC.munmap(address, FILE_SIZE)
            try_call(os.close, descriptor)
    assert_correct(max(durations) <= 1.5 * OPERATION_TIMEOUT_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
