"""Page writeback in flight undoes open(O_TRUNC): a rewritten file keeps its old data (P1, P2)."""

import ctypes
import mmap
import multiprocessing
import os
import signal
import time

from c_library import LIBC
from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def map_shared(descriptor, length, protection=mmap.PROT_READ | mmap.PROT_WRITE):
    address = LIBC.mmap(None, length, protection, mmap.MAP_SHARED, descriptor, 0)
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return address


OLD_SIZE = 32 << 20
NEW_DATA = b"new frame"
ROUND_COUNT = 30


def run_job(path, pipe):
    """Fills a mapping, and then is idle until SIGKILL. Its exit writes the pages back."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, OLD_SIZE)
    ctypes.memset(map_shared(descriptor, OLD_SIZE), ord("o"), OLD_SIZE)
    os.write(pipe, b"1")
    signal.pause()


def run_case():
    """The control truncates with ftruncate instead of O_TRUNC, at the same moment."""
    violation_count = 0
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        for index in range(ROUND_COUNT):
            path = f"{mount_a}/frame-{index}"
            read_end, write_end = os.pipe()
            job = multiprocessing.Process(target=run_job, args=(path, write_end))
            job.start()
            os.read(read_end, 1)
            job.kill()
            time.sleep(0.001 * (index % 10))
            descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
            if IS_CONTROL:
                os.ftruncate(descriptor, 0)
            os.write(descriptor, NEW_DATA)
            os.fsync(descriptor)
            os.close(descriptor)
            job.join()
            data = read_file(f"{mount_b}/frame-{index}")
            if data != NEW_DATA:
                violation_count += 1
                print(
                    f"round {index}: B reads {len(data)} bytes, of which {data.count(b'o')} "
                    f"are old, starting with {data[:12]}; expected {NEW_DATA}"
                )
            os.unlink(path)
    print(f"wrong files: {violation_count} of {ROUND_COUNT}")
    assert_correct(violation_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
