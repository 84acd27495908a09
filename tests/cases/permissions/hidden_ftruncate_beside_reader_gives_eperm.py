"""With ARENAFS_BASELINE_KERNEL=1, a container's ftruncate gives EPERM beside an appender and a
reader on the only mount, with no O_RDWR handle. The control has no reader.
"""

import collections
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from case_calls import read_file, try_call
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit

DURATION_SECONDS = 5


def repeat_call(delay_seconds: float, function: Callable[..., object],
                *arguments: object) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[try_call(function, *arguments)] += 1
        time.sleep(delay_seconds)
    return counts


def run_case() -> None:
    with (start_cluster_for_container(mounts=1, size="64M") as cluster,
          ThreadPoolExecutor(2) as executor):
        path = cluster.get_mount_path(0) / "log"
        with open(path, "ab", 0) as rotator, open(path, "ab", 0) as appender:
            executor.submit(repeat_call, 0.002, appender.write, b"record\n")
            if not IS_CONTROL:
                executor.submit(repeat_call, 0, read_file, path)
            counts = repeat_call(0, os.ftruncate, rotator.fileno(), 0)
            executor.shutdown()
    print(dict(counts))
    assert_correct(set(counts) == {"ok"})


if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    run_and_exit(run_case)
