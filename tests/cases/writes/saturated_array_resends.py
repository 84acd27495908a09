"""Writers share a slow link to healthy block servers. Counts the bytes sent and the failed files.

Usage: [FILE_COUNT [FILE_MIB [MIB_PER_SECOND]]]
"""

import errno
import os
import sys
import threading
import time

from case_faults import Proxy, restart_mount
from case_setup import IS_LOCAL, assert_correct, run_and_exit, start_mounts


FILE_COUNT, FILE_MIB, RATE_MIB = [int(value) for value in sys.argv[1:] if value.isdigit()] or (
    16,
    24,
    12,
)
# The link becomes fast after this time, which bounds the run.
TIMEOUT_SECONDS = 75
DATA = os.urandom(1 << 20)
errors = []


def write_file(path):
    try:
        with open(path, "wb", buffering=0) as file:
            for _ in range(FILE_MIB):
                file.write(DATA)
    except OSError as error:
        errors.append(errno.errorcode[error.errno])


def run_case():
    with start_mounts("--size", "2G") as (directory, a, b):
        proxy = Proxy(RATE_MIB << 20)
        for index in () if IS_LOCAL else (0, 1):
            restart_mount(directory, index, proxy, "block")
        start_time = time.monotonic()
        threads = [
            threading.Thread(target=write_file, args=(f"{(a, b)[index % 2]}/{index}",))
            for index in range(FILE_COUNT)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, start_time + TIMEOUT_SECONDS - time.monotonic()))
        proxy.bytes_per_second = 1 << 40
        for thread in threads:
            thread.join()
        duration = time.monotonic() - start_time
    ratio = proxy.sent_byte_count / (FILE_COUNT * FILE_MIB << 20)
    print(
        f"{duration:.1f} s, ideal {FILE_COUNT * FILE_MIB / RATE_MIB:.1f} s; failed files:"
        f" {len(errors)} of {FILE_COUNT}; bytes sent per byte written: {ratio:.2f}"
    )
    assert_correct(not errors)
    assert_correct(ratio <= 1.2)


if __name__ == "__main__":
    run_and_exit(run_case)
