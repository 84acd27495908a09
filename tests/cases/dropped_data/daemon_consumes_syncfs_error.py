"""`sync -f` succeeds after dropped data, because the daemon's own syncfs has consumed the error.

A job exits with accepted data that does not fit. Space is then freed, and another program extends
its mapped file, which makes the daemon call syncfs. The control omits that ftruncate.
"""

import ctypes
import os
import subprocess
import sys
import time

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

FRAME_SIZE = 512 * KIB
RECLAIM_SECONDS = 3
WRITER_PROGRAM = f"""
import os, sys
assert os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), bytes({FRAME_SIZE})) == {FRAME_SIZE}
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="32M") as cluster:
        mount = cluster.get_mount_path(0)
        volume = os.statvfs(mount)
        write_file(mount / "filler", bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
        subprocess.run([sys.executable, "-c", WRITER_PROGRAM, mount / "frame"], check=True)
        os.unlink(mount / "filler")
        time.sleep(RECLAIM_SECONDS)
        descriptor = os.open(mount / "cache", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, MIB)
        address = map_shared(descriptor, MIB)
        ctypes.memset(address, ord("a"), MIB)
        if not IS_CONTROL:
            os.ftruncate(descriptor, 2 * MIB)
        LIBC.munmap(address, MIB)
        os.close(descriptor)
        time.sleep(1)
        exit_code = subprocess.run(["sync", "-f", mount]).returncode
        frame_size = os.stat(mount / "frame").st_size
    print(f"{exit_code=} {frame_size=}")
    assert_correct(exit_code != 0 or frame_size >= FRAME_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
