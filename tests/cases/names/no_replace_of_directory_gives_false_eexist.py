"""RENAME_NOREPLACE of a directory gives EEXIST although source and target never exist together.

--control makes all calls on one mount.
"""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import time
from pathlib import Path

from c_library import LIBC
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster

AT_FDCWD = -100
RENAME_NOREPLACE = 1
DURATION_SECONDS = 10


def alternate_names(mount):
    """At most one of `source` and `target` exists, also after the other process's rename."""
    while True:
        os.mkdir(mount / "source")
        with contextlib.suppress(FileNotFoundError):
            os.rename(mount / "source", mount / "target")
        os.rmdir(mount / "target")


def run_renames(a: Path, b: Path) -> None:
    """Returns whether a rename on `a` gave EEXIST."""
    process = multiprocessing.Process(target=alternate_names, args=(b,))
    process.start()
    try:
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            if LIBC.renameat2(AT_FDCWD, bytes(a / "source"), AT_FDCWD, bytes(a / "target"),
                              RENAME_NOREPLACE) and ctypes.get_errno() == errno.EEXIST:
                print("renameat2 gave EEXIST")
                raise BugReproduced
    finally:
        process.kill()
        process.join()


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        run_renames(a, a if IS_CONTROL else b)


if __name__ == "__main__":
    run_and_exit(run_case)
