"""st_blocks omits dirty pages, so `tar --sparse` on the same mount archives only zeros."""

import ctypes
import os
import subprocess

from c_library import LIBC
from case_calls import map_shared
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

MS_SYNC = 4


def run_case() -> None:
    """The control calls msync first."""
    with start_mounts("--size", "256M", mount_count=1) as (_, mount):
        # It starts first, because the close of an inherited descriptor would write the pages.
        archiver = subprocess.Popen("read line; tar --sparse -cf - cache | tar -xOf -", shell=True,
                                    cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        descriptor = os.open(mount + "/cache", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, MIB)
        address = map_shared(descriptor, MIB)
        ctypes.memset(address, ord("a"), MIB)
        if IS_CONTROL:
            assert LIBC.msync(address, MIB, MS_SYNC) == 0
        block_count = os.fstat(descriptor).st_blocks
        zero_count = archiver.communicate(b"\n")[0].count(0)
        LIBC.munmap(address, MIB)
        os.close(descriptor)
    print(f"{block_count=} {zero_count=}")
    assert_correct(zero_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
