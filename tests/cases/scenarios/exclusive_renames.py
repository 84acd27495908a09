"""Concurrent renames with RENAME_NOREPLACE."""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import time
from pathlib import Path

from c_library import LIBC
from case_setup import BugReproduced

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
