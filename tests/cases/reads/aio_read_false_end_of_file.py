"""An asynchronous read returns end of file, without a time bound, for data that another mount has
closed (P1).
"""

import fcntl
import mmap
import os
import time

from case_calls import run_aio_request
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1


DATA_SIZE = 65536


def run_case():
    """The control calls fstat before the read, which updates the kernel's size."""
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        descriptor = os.open(mount_a + "/file", os.O_RDONLY | os.O_CREAT | os.O_DIRECT)
        with open(mount_b + "/file", "ab") as file:
            file.write(b"x" * DATA_SIZE)
        time.sleep(5)
        fcntl.lockf(descriptor, fcntl.LOCK_SH)
        if IS_CONTROL:
            os.fstat(descriptor)
        buffer = mmap.mmap(-1, DATA_SIZE)
        synchronous_count = os.preadv(descriptor, [buffer], 0)
        asynchronous_count = run_aio_request(IOCB_CMD_PREAD, descriptor, buffer, 0)
        os.close(descriptor)
    print(
        f"5 s after B's close, preadv returned {synchronous_count} and the AIO read"
        f" {asynchronous_count} of {DATA_SIZE} bytes"
    )
    assert_correct(asynchronous_count == DATA_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
