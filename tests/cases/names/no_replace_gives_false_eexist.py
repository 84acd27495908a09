"""RENAME_NOREPLACE gives EEXIST although source and target never exist together (P2)."""

import collections
import ctypes
import errno
import multiprocessing
import os
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

AT_FDCWD = -100
RENAME_NOREPLACE = 1
DURATION_SECONDS = 20


def alternate_names(mount):
    """At most one of `source` and `target` exists, also after the other process's rename."""
    while True:
        os.symlink("job", mount + "/source")
        for name in ("source", "target"):
            try:
                os.unlink(f"{mount}/{name}")
            except FileNotFoundError:
                pass
        os.symlink("job", mount + "/target")
        os.unlink(mount + "/target")


def run_case():
    outcomes = collections.Counter()
    with start_mounts("--size", "256M") as (_, a, b):
        process = multiprocessing.Process(target=alternate_names, args=(a if IS_CONTROL else b,))
        process.start()
        # A preemption separates the two lookups of a rename.
        os.nice(19)
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline and not outcomes["EEXIST"]:
            result = LIBC.renameat2(AT_FDCWD, f"{a}/source".encode(), AT_FDCWD,
                                    f"{a}/target".encode(), RENAME_NOREPLACE)
            outcomes[errno.errorcode[ctypes.get_errno()] if result else "success"] += 1
        process.kill()
        process.join()
    print(f"outcomes of renameat2: {dict(outcomes)}")
    assert_correct(outcomes["EEXIST"] == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
