"""One write over a file of 16 million slices blocks every replica for seconds, and other mounts get
EIO.
"""

import glob
import multiprocessing
import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

IS_CPU_HEAVY = True


# Each slice has one byte. Each replica needs about 1.4 GiB of memory.
FILE_SIZE = 16 << 20
UNPRIVILEGED_ID = 65534
MAX_STALL_SECONDS = 3


def drop_privileges():
    os.setgid(UNPRIVILEGED_ID)
    os.setuid(UNPRIVILEGED_ID)


def fill_by_doubling(path):
    """Repeats one byte with copy_file_range, which shares the extent and so adds one slice per
    byte.
    """
    drop_privileges()
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x")
    size = 1
    while size < FILE_SIZE:
        copied_length = 0
        while copied_length < size:
            copied_length += os.copy_file_range(
                descriptor, descriptor, size - copied_length, copied_length, size + copied_length
            )
        size *= 2
    os.close(descriptor)


def overwrite_file(path):
    drop_privileges()
    descriptor = os.open(path, os.O_WRONLY | (os.O_TRUNC if IS_CONTROL else 0))
    try:
        os.write(descriptor, b"y" * FILE_SIZE)
        os.close(descriptor)
    except OSError as error:
        print(f"the writer on A got: {error}", flush=True)


def count_terms(directory):
    count = 0
    for path in glob.glob(directory + "/log/metadata-*.log"):
        with open(path, errors="replace") as log:
            count += sum("leading term=" in line for line in log)
    return count


def run_scenario(directory):
    a, b = directory + "/mnt/0", directory + "/mnt/1"
    os.chmod(a, 0o777)
    builder = multiprocessing.Process(target=fill_by_doubling, args=(a + "/file",))
    builder.start()
    builder.join()
    if builder.exitcode != 0:
        raise RuntimeError("a child process of the set-up failed")
    time.sleep(2)
    initial_term_count = count_terms(directory)
    writer = multiprocessing.Process(target=overwrite_file, args=(a + "/file",))
    writer.start()
    max_duration, error_count, call_count = 0, 0, 0
    end_time = time.monotonic() + 3
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        try:
            os.mkdir(f"{b}/unrelated-{call_count}")
        except OSError:
            error_count += 1
        call_count += 1
        max_duration = max(max_duration, time.monotonic() - start_time)
        if writer.is_alive():
            end_time = time.monotonic() + 3
        time.sleep(0.05)
    election_count = count_terms(directory) - initial_term_count
    print(
        f"mkdir on B: {error_count} of {call_count} calls failed, the longest took"
        f" {max_duration:.1f} s; elections: {election_count}"
    )
    assert_correct(error_count == 0)
    assert_correct(max_duration <= MAX_STALL_SECONDS)


def run_case():
    with start_mounts("--size", "1G", mount_count=2) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
