"""SIGKILL does not end a truncation that waits for dead block servers.

The truncation first commits a pending write. The control leaves the servers running.
"""

import multiprocessing
import os
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

EXIT_TIMEOUT_SECONDS = 4


def truncate_file(path: Path, has_started: Event) -> None:
    has_started.set()
    os.truncate(path, 1)


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "file"
        has_started, may_start = multiprocessing.Event(), multiprocessing.Event()
        # Forked before the open, because the close at its exit would wait too.
        caller = multiprocessing.Process(
            target=lambda: may_start.wait() and truncate_file(path, has_started))
        caller.start()
        with open(path, "wb", 0) as file:
            file.write(b"first")
            os.fsync(file)
            with cluster.pause_processes(*([] if IS_CONTROL else ["block-0", "block-1"])):
                file.write(b"second")
                may_start.set()
                has_started.wait()
                time.sleep(0.5)
                caller.kill()
                caller.join(EXIT_TIMEOUT_SECONDS)
                has_exited = caller.exitcode is not None
            caller.join()
    assert_correct(has_exited)


if __name__ == "__main__":
    run_and_exit(run_case)
