"""On a saturated array, A's commit waits for the watermark for over 6 s. B's append then revokes
A's write lease, and A drops accepted records whose uploads have completed.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

DISK_BYTES_PER_SECOND = MIB
RECORD_COUNT = 3


def append_record(path):
    with open(path, "ab", 0) as file:
        file.write(b"B")


def run_case():
    """--control appends on B after A's close."""
    with start_cluster(mounts=4, size="4G") as cluster:
        cluster.preload_library(
            "libslow_disk.so", cluster.get_names("block-"), ARENAFS_DISK_MODE="direct",
            ARENAFS_DISK_BYTES_PER_SECOND=str(DISK_BYTES_PER_SECOND))
        a, b, *others = cluster.get_mount_paths()
        for path in cluster.get_mount_paths():
            (path / "first").write_bytes(b"obtains a grant")
        descriptor = os.open(a / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        with ThreadPoolExecutor(16) as executor:
            for index in range(4):
                executor.submit(write_file, others[index % 2] / f"frame-{index}", bytes(16 * MIB))
            for _ in range(RECORD_COUNT):
                os.write(descriptor, b"A")
                time.sleep(1.2)
            if not IS_CONTROL:
                executor.submit(append_record, b / "log")
            start_time = time.monotonic()
            outcome = try_call(os.close, descriptor)
            seconds = time.monotonic() - start_time
        if IS_CONTROL:
            append_record(b / "log")
        contents = (b / "log").read_bytes()
        print(f"close: {outcome} after {seconds:.1f} s; contents={contents}")
        assert_correct(outcome == "ok")
        assert_correct(contents == b"A" * RECORD_COUNT + b"B")


if __name__ == "__main__":
    run_and_exit(run_case)
