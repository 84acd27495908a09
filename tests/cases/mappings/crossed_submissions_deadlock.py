"""Two mounts deadlock if each writes its file from a mapping of the other's file, with an io_submit
that also names a second file.

Both use the features of Linux 5.14. The control submits only the first request.
"""

import ctypes
import multiprocessing
import os
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

import tcp_proxy
from case_calls import map_shared, run_aio_requests
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N332"
NEEDS_IDLE_MACHINE = True
IOCB_CMD_PWRITE = 1
FILE_SIZE = 16 * os.sysconf("SC_PAGE_SIZE")
DURATION = 2
DEADLOCK_SECONDS = 12


def copy_repeatedly(directory: Path, index: int, barrier: Barrier) -> None:
    target = os.open(directory / str(index), os.O_RDWR)
    target_address = map_shared(target, FILE_SIZE)
    source_address = map_shared(os.open(directory / str(1 - index), os.O_RDWR), FILE_SIZE)
    source = (ctypes.c_char * FILE_SIZE).from_address(source_address)
    requests = [(IOCB_CMD_PWRITE, target, source, 0)]
    if not IS_CONTROL:
        requests.append((IOCB_CMD_PWRITE, os.memfd_create("second"), bytearray(FILE_SIZE), 0))
    barrier.wait()
    end_time = time.monotonic() + DURATION
    while time.monotonic() < end_time:
        assert set(run_aio_requests(requests)) == {FILE_SIZE}
        ctypes.memset(target_address, 1, 1)


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="64M") as cluster:
        proxies = cluster.insert_proxies([0, 1])
        mounts = cluster.get_mount_paths()
        for index in range(2):
            (mounts[0] / str(index)).write_bytes(bytes(FILE_SIZE))
        # A lease then takes longer than the minimum time for which another is kept.
        proxies.store.set_policy(tcp_proxy.Policy(delay_seconds=0.005))
        barrier = multiprocessing.Barrier(2)
        writers = [multiprocessing.Process(target=copy_repeatedly, args=(mount, index, barrier))
                   for index, mount in enumerate(mounts)]
        for writer in writers:
            writer.start()
        deadline = time.monotonic() + DURATION + DEADLOCK_SECONDS
        for writer in writers:
            writer.join(max(0, deadline - time.monotonic()))
        exit_codes = [writer.exitcode for writer in writers]
        for writer in writers:
            writer.kill()
        for writer in writers:
            writer.join()
    print(f"{exit_codes=}")
    assert not any(exit_codes)
    assert_correct(exit_codes == [0, 0])


if __name__ == "__main__":
    run_and_exit(run_case)
