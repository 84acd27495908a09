"""A write through the preload library's log raises no IN_MODIFY after the last event was read.

The control runs the writer without the library.
"""

import subprocess
import sys

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

WRITER_SOURCE = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
with open(sys.argv[1], "wb", 0) as file, open(libc.inotify_init1(os.O_NONBLOCK), "rb", 0) as events:
    assert libc.inotify_add_watch(events.fileno(), sys.argv[1].encode(), 0x2) >= 0
    print(sum(file.write(b"x") and not events.read() for _ in range(1000)))
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        prefix = ["env", "--unset=LD_PRELOAD"] if IS_CONTROL else [ARENAFS, "run", "--"]
        missing_event_count = int(subprocess.check_output(
            [*prefix, sys.executable, "-c", WRITER_SOURCE, cluster.get_mount_path(0) / "log"]))
        assert_correct(missing_event_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
