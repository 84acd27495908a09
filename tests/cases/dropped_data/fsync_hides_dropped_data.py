"""fsync of a read-only descriptor returns 0 after a fence has dropped the file's accepted data
(P1).
"""

import os
import subprocess
import time

from c_library import LIBC
from case_setup import ARENAFS, IS_LOCAL, assert_correct, run_and_exit, start_mounts


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        # Started first, because exec would close the writer's descriptor and so commit its data.
        command = (
            ["true"]
            if IS_LOCAL
            else [ARENAFS, "fence", "mount-0", "--config", directory + "/arenafs.toml"]
        )
        fence = subprocess.Popen(
            ["sh", "-c", 'read line; exec "$@"', "sh", *command], stdin=subprocess.PIPE
        )
        writer = os.open(a + "/file", os.O_WRONLY | os.O_CREAT)
        reader = os.open(a + "/file", os.O_RDONLY)
        os.write(writer, b"data")
        fence.communicate(b"\n")
        time.sleep(4)
        result = LIBC.fsync(reader)
        size = os.stat(b + "/file").st_size
        print(f"close of the writer returned {LIBC.close(writer)}")
        LIBC.close(reader)
    print(f"fsync returned {result}; bytes on B: {size} of 4")
    assert_correct(result != 0 or size == 4)


if __name__ == "__main__":
    run_and_exit(run_case)
