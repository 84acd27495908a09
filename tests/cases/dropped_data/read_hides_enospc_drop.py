"""On a nearly full array, a descriptor's own successful write is undone, and its reads return old
bytes without an error.
"""

import contextlib
import os
import time

from case_calls import write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster


RECORD_SIZE = 512 * KIB
FREE_SIZE = 4 * MIB if IS_CONTROL else 128 * KIB


def run_case():
    with start_cluster(mounts=1, size="16M") as cluster:
        path = cluster.get_mount_path(0) / "scratch"
        write_file(path, b"o" * RECORD_SIZE)
        volume = os.statvfs(path)
        write_file(
            cluster.get_mount_path(0) / "filler",
            bytes(volume.f_bavail * volume.f_frsize - FREE_SIZE),
        )

        descriptor = os.open(path, os.O_RDWR)
        try:
            print("pwrite returned", os.pwrite(descriptor, b"n" * RECORD_SIZE, 0))
            time.sleep(3)
            data = os.pread(descriptor, RECORD_SIZE, 0)
        except OSError as error:
            print(f"the application saw an error: {error.strerror}")
            return
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        print(
            f"pread of the same descriptor returned {data.count(b'n')} new and"
            f" {data.count(b'o')} old bytes"
        )
        assert_correct(data == b"n" * RECORD_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
