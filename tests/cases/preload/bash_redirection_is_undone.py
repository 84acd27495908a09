"""With the preload library, bash undoes `exec 900>FILE`, so writes and `flock` fail (PL1, PL15).

The library keeps close-on-exec descriptors from 864 upwards, or from 192 with `ulimit -n 256`.
bash takes an open close-on-exec descriptor above 9 for one of its own, and restores it after the
redirection, which still reports success. The control runs bash without the library.
"""

import os
import subprocess

from case_calls import read_file
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G13"
DIRECTORY_COUNT = 60
SCRIPT = """
for shot in "$1"/shot*; do : >"$shot/started"; done
exec NUMBER>"$2" || exit 3
flock NUMBER && echo locked >&NUMBER
"""


def is_redirected(mount, descriptor_limit, descriptor):
    path = f"{mount}/lock-{descriptor}"
    prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
    result = subprocess.run(["prlimit", f"--nofile={descriptor_limit}", *prefix, "bash", "-c",
                             SCRIPT.replace("NUMBER", str(descriptor)), "bash", mount, path])
    data = read_file(path)
    print(f"descriptor={descriptor}: exit code {result.returncode}, file content {data}")
    return result.returncode == 0 and data == b"locked\n"


def run_case():
    with start_mounts(mount_count=1) as (_, mount):
        for index in range(DIRECTORY_COUNT):
            os.mkdir(f"{mount}/shot{index}")
        results = [is_redirected(mount, 1024, 900), is_redirected(mount, 256, 200)]
    assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
