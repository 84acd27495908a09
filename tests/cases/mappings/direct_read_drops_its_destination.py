"""Before Linux 6.6, an AIO read into a mapping of the same file succeeds and is lost (P1).

The caller holds a write lease, or with --lazy the mount is lazily unmounted.
The control has neither.
"""

import ctypes
import fcntl
import os
import subprocess
import sys
import time

from c_library import LIBC
from case_calls import map_shared, read_file, run_aio_request, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

IOCB_CMD_PREAD = 0
LENGTH = 8192
MS_SYNC = 4


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        write_file(mount_b + "/table", b"." * LENGTH + b"S" * LENGTH)
        descriptor = os.open(mount_a + "/table", os.O_RDWR)
        address = map_shared(descriptor, LENGTH)
        if "--lazy" in sys.argv:
            source = os.open(mount_a + "/table", os.O_RDONLY | os.O_DIRECT)
            if not IS_CONTROL:
                subprocess.run(["umount", "--lazy", mount_a], check=True)
                time.sleep(2)
        else:
            source = os.dup(descriptor)
            fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
            if not IS_CONTROL:
                fcntl.fcntl(source, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        destination = (ctypes.c_char * LENGTH).from_address(address)
        assert run_aio_request(IOCB_CMD_PREAD, source, destination, LENGTH) == LENGTH
        assert LIBC.msync(address, LENGTH, MS_SYNC) == 0
        LIBC.munmap(address, LENGTH)
        os.close(source)
        os.close(descriptor)
        lost_count = read_file(mount_b + "/table").count(b".")
    print(f"{lost_count=}")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
