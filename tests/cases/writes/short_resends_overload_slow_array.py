"""Eight block servers each write 100 KB/s, with no other fault. With a resend timeout of 3 s,
the abandoned writes of three writers queued on all of them, and `close` took about twice as long
as with a doubling timeout ("The whole array is slow").

--control uses 1 MB/s, at which no write times out.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

NEEDS_IDLE_MACHINE = True
BYTES_PER_SECOND = 1_000_000 if IS_CONTROL else 100_000
WRITER_COUNT = 3
DATA = os.urandom(3 * MIB)
# The rate limit, not the machine, determines the duration. A doubling timeout takes 58 s.
MAX_SECONDS = 80


def run_case() -> None:
    with (start_cluster(mounts=1, size="4G", arena_size="16M", block_servers=8, paths=1) as cluster,
          ThreadPoolExecutor(WRITER_COUNT) as executor):
        cluster.enable_disk_limits()
        names = cluster.get_names("block-")
        for name in names:
            cluster.limit_disk(name, BYTES_PER_SECOND)
        paths: list[Path] = [cluster.get_mount_path(0) / f"frame-{index}"
                             for index in range(WRITER_COUNT)]
        start_time = time.monotonic()
        results = list(executor.map(lambda path: try_call(write_file, path, DATA), paths))
        seconds = time.monotonic() - start_time
        for name in names:
            cluster.limit_disk(name, 0)
        print(f"{results=} {seconds=:.0f}")
        assert_correct(set(results) == {"ok"} and seconds < MAX_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
