"""On a slow array, `fsync` waits for longer than operation_timeout."""

import os
import time

from case_calls import try_call
from case_setup import MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N270"
TIMEOUT_SECONDS = 8


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout=f"{TIMEOUT_SECONDS}s")
        cluster.preload_library("libslow_disk.so", ["block-0"], ARENAFS_DISK_MODE="cached",
                                ARENAFS_DISK_BYTES_PER_SECOND=str(2 * MIB))
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(22 * MIB))
        start_time = time.monotonic()
        outcome = try_call(os.fsync, descriptor)
        duration = time.monotonic() - start_time
        try_call(os.close, descriptor)
        print(f"{outcome=} {duration=:.1f}")
        assert_correct(duration < TIMEOUT_SECONDS + 1)


if __name__ == "__main__":
    run_and_exit(run_case)
