"""umount of an unused mount gives EBUSY while its daemon follows B's renames of directories.

--control waits until it has followed them.
"""

import ctypes
import errno
import time

from c_library import LIBC
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster

# The first such call fails with EAGAIN if the mount is unused, and any use resets that.
MNT_EXPIRE = 4
DIRECTORY_COUNT = 100


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        for index in range(DIRECTORY_COUNT):
            (a / str(index)).mkdir()
            (a / str(index)).stat()
        cluster.pause("mount-0")
        for index in range(DIRECTORY_COUNT):
            (b / str(index)).rename(b / f"renamed-{index}")
        cluster.resume("mount-0")
        time.sleep(5 if IS_CONTROL else 0)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            assert LIBC.umount2(bytes(a), MNT_EXPIRE) != 0
            if ctypes.get_errno() == errno.EBUSY:
                print("umount gave EBUSY")
                raise BugReproduced
            LIBC.readlink(bytes(a), ctypes.create_string_buffer(1), 1)


if __name__ == "__main__":
    run_and_exit(run_case)
