"""After SIGTERM during the unlink of an open file's hard link, the daemon does not exit.

--control unlinks files that have one name.
"""

import contextlib
import multiprocessing
import os
import signal
import time
from pathlib import Path

from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster

EXIT_TIMEOUT_SECONDS = 65
ATTEMPT_COUNT = 3
WORKER_COUNT = 8


def publish_files(directory: Path) -> None:
    with contextlib.suppress(OSError):
        os.chdir(directory)
        while True:
            with open("temporary", "wb", 0):
                if not IS_CONTROL:
                    os.link("temporary", "final")
                    os.unlink("final")
                os.unlink("temporary")


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        for attempt_index in range(ATTEMPT_COUNT):
            workers = []
            for index in range(WORKER_COUNT):
                directory = cluster.get_mount_path(0) / f"{attempt_index}-{index}"
                directory.mkdir()
                workers.append(
                    multiprocessing.Process(target=publish_files, args=(directory,), daemon=True))
                workers[-1].start()
            time.sleep(0.3)
            cluster.send_signal(signal.SIGTERM, "mount-0")
            deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            while cluster.is_running("mount-0") and time.monotonic() < deadline:
                time.sleep(0.05)
            if cluster.is_running("mount-0"):
                print(f"attempt_index={attempt_index}: no exit in {EXIT_TIMEOUT_SECONDS} s")
                cluster.kill("mount-0")
                raise BugReproduced
            for worker in workers:
                worker.join()
            cluster.start()


if __name__ == "__main__":
    run_and_exit(run_case)
