"""A descriptor whose write has exceeded a quota cannot extend the file. Each refusal drops the last
page, which a mapping keeps dirty. A concurrent truncation through another descriptor blocks the
writeback of that page, waits 3 s for the drop, and gives EIO without any fault.

--control leaves the refused extensions out.
"""

import collections
import errno
import mmap
import multiprocessing
import os
import time
from collections.abc import Callable

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 64 * KIB + 100
DURATION_SECONDS = 4


def repeat_call(function: Callable[[], str | None], end_time: float) -> collections.Counter:
    outcomes = collections.Counter()
    while time.monotonic() < end_time:
        outcomes[function()] += 1
        time.sleep(0.0005)
    return outcomes


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        path = cluster.get_mount_path(0) / "shot/file"
        path.parent.mkdir()
        path.write_bytes(bytes(FILE_SIZE))
        cluster.run_command("quota", "set", path.parent, "--bytes", "128K")
        failed_descriptor = os.open(path, os.O_WRONLY)
        outcomes = [try_call(os.pwrite, failed_descriptor, bytes(MIB), FILE_SIZE) for _ in range(3)]
        assert outcomes[-1] == os.strerror(errno.EDQUOT), outcomes
        cluster.run_command("quota", "remove", path.parent)
        os.truncate(path, FILE_SIZE)
        with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
            end_time = time.monotonic() + DURATION_SECONDS
            functions = [lambda: mapping.__setitem__(FILE_SIZE - 1, 1)]
            if not IS_CONTROL:
                functions.append(lambda: try_call(os.ftruncate, failed_descriptor, FILE_SIZE + 1))
            context = multiprocessing.get_context("fork")
            jobs = [context.Process(target=repeat_call, args=(function, end_time))
                    for function in functions]
            for job in jobs:
                job.start()
            counts = repeat_call(lambda: try_call(os.ftruncate, file.fileno(), FILE_SIZE), end_time)
            for job in jobs:
                job.join()
        try_call(os.close, failed_descriptor)
    print(f"outcomes of ftruncate: {dict(counts)}")
    assert_correct(set(counts) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
