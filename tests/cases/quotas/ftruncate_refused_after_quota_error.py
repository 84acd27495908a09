"""After a write has failed with EDQUOT, ftruncate and hole punching on that descriptor give EDQUOT
too.
"""

import ctypes
import errno
import os

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from harness import run_arenafs


FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def get_errno(result):
    return ctypes.get_errno() if result != 0 else 0


def run_case():
    """The control frees the space through a new descriptor."""
    with start_mounts("--size", "256M") as (directory, mount_a, _):
        os.mkdir(mount_a + "/shot")
        run_arenafs("quota", "set", mount_a + "/shot", "--bytes", "64K",
                    "--config", directory + "/arenafs.toml")
        writer = os.open(mount_a + "/shot/log", os.O_WRONLY | os.O_CREAT)
        try:
            for _ in range(1000):
                os.write(writer, bytes(1000))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        descriptor = os.open(mount_a + "/shot/log", os.O_WRONLY) if IS_CONTROL else os.dup(writer)
        punch_errno = get_errno(
            LIBC.fallocate(
                descriptor,
                FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                ctypes.c_long(0),
                ctypes.c_long(4096),
            )
        )
        truncate_errno = get_errno(LIBC.ftruncate(descriptor, ctypes.c_long(0)))
        LIBC.close(descriptor)
        LIBC.close(writer)
    print(f"errno of the hole punching: {punch_errno}; errno of ftruncate to 0: {truncate_errno}")
    assert_correct(punch_errno == 0)
    assert_correct(truncate_errno == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
