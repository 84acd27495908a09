"""Before Linux 6.6, a descriptor whose lock a fence has released reads newer data instead of EIO.
"""

import errno
import fcntl
import os
import subprocess
import time

from case_calls import read_file
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts


os.environ["ARENAFS_BASELINE_KERNEL"] = "1"


def run_case():
    """The control leaves out the second reader, which refills the page cache."""
    with start_mounts("--size", "256M") as (directory, mount_a, mount_b):
        with open(mount_a + "/frame", "wb") as file:
            file.write(b"old" * 2)
        holder = os.open(mount_a + "/frame", os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_SH)
        first_half = os.pread(holder, 3, 0)
        subprocess.run(
            [ARENAFS, "fence", "mount-0", "--config", directory + "/arenafs.toml"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        with open(mount_b + "/frame", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"new" * 2)
        time.sleep(5)
        if not IS_CONTROL:
            read_file(mount_a + "/frame")
        try:
            second_half = os.pread(holder, 3, 3)
        except OSError as error:
            second_half = errno.errorcode[error.errno]
        os.close(holder)
    print(f"two reads under one LOCK_SH returned {first_half} and {second_half}")
    assert_correct(second_half == "EIO")


if __name__ == "__main__":
    run_and_exit(run_case)
