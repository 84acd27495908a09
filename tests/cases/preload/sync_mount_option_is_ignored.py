"""With the preload library, writes on a mount with the option `sync` are not synchronous (D1, D3).

The kernel adds O_DSYNC to each write request of such a mount. The library checks only F_GETFL, so
`write` returns before its data is committed.
"""

import subprocess

from case_preload import run_python
from case_setup import assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G6"
SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1] + "/journal", os.O_WRONLY | os.O_CREAT)
uncommitted_count = 0
for size in range(100, 30001, 100):
    os.write(descriptor, bytes(100))
    uncommitted_count += os.stat(sys.argv[2] + "/journal").st_size != size
print(uncommitted_count)
"""


def run_case():
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        subprocess.run(["mount", "--internal-only", "-o", "remount,sync", mount_a], check=True)
        uncommitted_count = int(run_python(SOURCE, mount_a, mount_b))
    print(f"{uncommitted_count} of 300 writes were not visible on the other mount")
    assert_correct(uncommitted_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
