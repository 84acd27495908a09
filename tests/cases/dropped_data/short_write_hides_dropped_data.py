"""A hole punch succeeds after ENOSPC has dropped bytes that a short write had counted.

The job copies its record to a higher offset, and then punches the original. The last buffer of the
write is a mapping on a paused mount, so the first buffer is dropped during the call. The control's
array has room for the copy.
"""

import mmap
import os
import threading

from c_library import LIBC
from case_calls import punch_hole, read_file, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

RECORD_SIZE = 512 * KIB
PAUSE_SECONDS = 2.5


def run_case() -> None:
    record = os.urandom(RECORD_SIZE)
    with start_cluster(mounts=2, size="16M") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(mount_a / "data", record)
        volume = os.statvfs(mount_a)
        free_size = 4 * MIB if IS_CONTROL else 128 * KIB
        write_file(mount_a / "filler", bytes(volume.f_bavail * volume.f_frsize - free_size))
        descriptor = os.open(mount_a / "data", os.O_RDWR)
        with (open(mount_b / "filler", "rb") as file,
              mmap.mmap(file.fileno(), 4 * KIB, access=mmap.ACCESS_COPY) as trailer):
            cluster.pause("mount-1")
            timer = threading.Timer(PAUSE_SECONDS, cluster.resume, ["mount-1"])
            timer.start()
            written_size = os.pwritev(descriptor, [record + bytes(MIB), trailer], RECORD_SIZE)
            timer.join()
        assert written_size >= RECORD_SIZE
        result = punch_hole(descriptor, 0, RECORD_SIZE)
        is_record_lost = record not in read_file(mount_b / "data")
        repeated_result = punch_hole(descriptor, 0, RECORD_SIZE)
        LIBC.close(descriptor)
    print(f"{written_size=} {result=} {repeated_result=} {is_record_lost=}")
    assert_correct(not is_record_lost)
    assert_correct(repeated_result == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
