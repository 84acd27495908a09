"""Sixteen block servers each write 200 KB/s, with no other fault. A mount must not take their disk
calls of 5 s for stalls, or `close` gives EIO ("The whole array is slow").

--control gives the same total rate to two servers.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

NEEDS_IDLE_MACHINE = True
SERVER_COUNT = 2 if IS_CONTROL else 16
TOTAL_BYTES_PER_SECOND = 3_200_000
WRITER_COUNT = 8
DATA = os.urandom(16 * MIB)


def try_write(path: Path) -> bool:
    start_time = time.monotonic()
    try:
        path.write_bytes(DATA)
    except OSError as error:
        print(f"{path.name}: {error} after {time.monotonic() - start_time:.0f} s")
        return False
    return True


def run_case() -> None:
    with start_cluster(mounts=2, size="4G", arena_size="32M",
                       block_servers=SERVER_COUNT, paths=1) as cluster:
        cluster.enable_disk_limits()
        names = cluster.get_names("block-")
        for name in names:
            cluster.limit_disk(name, TOTAL_BYTES_PER_SECOND // SERVER_COUNT)
        paths = [cluster.get_mount_path(index % 2) / f"frame-{index}"
                 for index in range(WRITER_COUNT)]
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            results = list(executor.map(try_write, paths))
        for name in names:
            cluster.limit_disk(name, 0)
        assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
