"""Without a lease, sendfile waits behind a page fault in the same page, instead of failing (P3).

The control has no page fault.
"""

import ctypes
import mmap
import multiprocessing
import os
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from scenarios.sendfile_outcomes import get_sendfile_outcome, open_clip

OPEN_BUG = "N154"


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        source = open_clip(cluster)
        address = LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, source, 0)
        reader = multiprocessing.Process(target=ctypes.string_at,
                                         args=(address, 0 if IS_CONTROL else 1))

        def start_reader() -> None:
            reader.start()
            time.sleep(1)

        outcome = get_sendfile_outcome(cluster, source, start_reader, lambda: None)
        reader.join()
        LIBC.munmap(address, 1)
        os.close(source)
    print(f"exit code of the faulting process: {reader.exitcode}")
    assert_correct(outcome not in ("blocked", "ok"))
    assert_correct(reader.exitcode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
