"""lseek(SEEK_HOLE) on a file of 524,288 slices gives EIO after 60 s while another mount appends to
it.
"""

import multiprocessing
import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


# Compaction leaves slices of this length alone.
SLICE_LENGTH = 128 << 10
SLICE_COUNT = 1 << 19
APPEND_INTERVAL_SECONDS = 0.005


def create_fragmented_file(path):
    """Gives the slices that SLICE_COUNT synchronous appends would give, without their 64 GiB of
    space.
    """
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    size = os.write(descriptor, b"x" * SLICE_LENGTH)
    while size < SLICE_COUNT * SLICE_LENGTH:
        length = min(size, SLICE_COUNT * SLICE_LENGTH - size)
        size += os.copy_file_range(descriptor, descriptor, length, 0, size)
    os.close(descriptor)


def append_records(path, is_stopped):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
    while not is_stopped.value:
        os.write(descriptor, b"record\n")
        time.sleep(APPEND_INTERVAL_SECONDS)
    os.close(descriptor)


def measure_seek(descriptor):
    """Returns the offset or the error, and the duration in seconds."""
    start_time = time.monotonic()
    try:
        outcome = os.lseek(descriptor, 0, os.SEEK_HOLE)
    except OSError as error:
        outcome = error
    return outcome, time.monotonic() - start_time


def run_scenario(directory):
    a, b = directory + "/mnt/0", directory + "/mnt/1"
    create_fragmented_file(a + "/file")
    descriptor = os.open(b + "/file", os.O_RDONLY)
    print("without a writer: %s after %.2f s" % measure_seek(descriptor), flush=True)
    is_stopped = multiprocessing.RawValue("i", 0)
    writer = multiprocessing.Process(
        target=append_records, args=(a + ("/other" if IS_CONTROL else "/file"), is_stopped)
    )
    writer.start()
    time.sleep(0.5)
    outcome, duration = measure_seek(descriptor)
    is_stopped.value = 1
    writer.join()
    os.close(descriptor)
    print(f"with a writer: {outcome} after {duration:.2f} s")
    if writer.exitcode != 0:
        raise RuntimeError("a child process of the set-up failed")
    assert_correct(not isinstance(outcome, OSError))
    assert_correct(duration <= 5)


def run_case():
    with start_mounts("--size", "1G", mount_count=2) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
