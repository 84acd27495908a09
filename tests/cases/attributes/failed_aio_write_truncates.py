"""A failed asynchronous write truncates the file to a stale size, and destroys another mount's
closed data (P1).
"""

import mmap
import os
import signal
import threading

from c_library import LIBC
from case_calls import read_file, run_aio_request
from case_faults import signal_block_servers
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1


CONFIRMED_DATA = b"x" * (1 << 20)
CONFIRMED_OFFSET = 1 << 20
# The default operation_timeout is 60 s.
OUTAGE_DURATION = 63


def fail_write(descriptor, offset):
    """Returns the result of one write. The control uses pwrite instead of AIO."""
    buffer = mmap.mmap(-1, 4096)
    if not IS_CONTROL:
        return run_aio_request(IOCB_CMD_PWRITE, descriptor, buffer, offset)
    try:
        return os.pwrite(descriptor, buffer, offset)
    except OSError as error:
        return -error.errno


def run_case():
    has_loss = False
    with start_mounts("--size", "256M") as (directory, mount_a, mount_b):
        for cause in ("file_size_limit", "array_outage"):
            descriptor = os.open(
                f"{mount_a}/{cause}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC
            )
            other = os.open(f"{mount_b}/{cause}", os.O_WRONLY)
            os.pwrite(other, CONFIRMED_DATA, CONFIRMED_OFFSET)
            os.fsync(other)
            os.close(other)
            if cause == "file_size_limit":
                result = fail_write(descriptor, 1 << 62)
            else:
                signal_block_servers(directory, signal.SIGSTOP)
                timer = threading.Timer(
                    OUTAGE_DURATION, signal_block_servers, (directory, signal.SIGCONT)
                )
                timer.start()
                result = fail_write(descriptor, 0)
                timer.join()
            LIBC.close(descriptor)
            content = read_file(f"{mount_b}/{cause}")
            is_intact = content[CONFIRMED_OFFSET:] == CONFIRMED_DATA
            print(
                f"{cause}: A's write returned {result}; size on B: {len(content)} of "
                f"{CONFIRMED_OFFSET + len(CONFIRMED_DATA)}; B's data is intact: {is_intact}"
            )
            has_loss |= not is_intact
    assert_correct(not has_loss)


if __name__ == "__main__":
    run_and_exit(run_case)
