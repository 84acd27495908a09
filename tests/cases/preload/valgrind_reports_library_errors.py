"""With the preload library, Valgrind reports errors in a correct program on a mount (PL1).

The library probes each buffer with rt_sigprocmask(-1, PAGE_START). Valgrind prints a line for each
probe, and reports the page's start as uninitialised or unaddressable. `--error-exitcode` then fails
the job. The control runs the program without the library.
"""

import shutil
import subprocess
import sys

from case_calls import write_file
from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_mounts)

OPEN_BUG = "G13"


def run_case():
    if shutil.which("valgrind") is None:
        sys.exit(TRIGGER_NOT_REACHED)
    with start_mounts(mount_count=1) as (_, mount):
        write_file(f"{mount}/frame", b"data")
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        result = subprocess.run([*prefix, "valgrind", "--quiet", "--error-exitcode=9", "ls", "-l",
                                 mount], capture_output=True, text=True)
    print(f"exit code {result.returncode}:\n{result.stderr[:1000]}")
    assert "frame" in result.stdout, f"ls has not listed the file: {result.stdout!r}"
    assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
