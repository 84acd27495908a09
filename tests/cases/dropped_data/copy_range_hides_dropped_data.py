"""copy_file_range reads through a handle whose accepted write was dropped, and succeeds (P1).

The job overwrites its file, and publishes a copy of it. No call fails before the publication, but
the copy has the old bytes. The control's array has space for the write.
"""

import os
from pathlib import Path

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 512 * KIB


def publish_copy(source: int, directory: Path) -> None:
    with open(directory / "frame.tmp", "wb") as target:
        assert os.copy_file_range(source, target.fileno(), FILE_SIZE, 0, 0) == FILE_SIZE
        os.fsync(target.fileno())
    os.rename(directory / "frame.tmp", directory / "frame")


def run_case() -> None:
    with start_cluster(mounts=2, size="16M") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(mount_a / "frame", b"previous frame")
        write_file(mount_a / "work", b"o" * FILE_SIZE)
        volume = os.statvfs(mount_a)
        free_size = 4 * MIB if IS_CONTROL else 128 * KIB
        write_file(mount_a / "filler", bytes(volume.f_bavail * volume.f_frsize - free_size))
        source = os.open(mount_a / "work", os.O_RDWR)
        assert os.pwrite(source, b"n" * FILE_SIZE, 0) == FILE_SIZE
        # Waits for the commit, which the mount would also start by itself.
        with open(mount_a / "work", "rb") as reader:
            try_call(os.fsync, reader.fileno())
        publication_result = try_call(publish_copy, source, mount_a)
        read_result = try_call(os.pread, source, 1, 0)
        try_call(os.close, source)
        frame = read_file(mount_b / "frame")
    print(f"{publication_result=} {read_result=} old_byte_count={frame.count(ord('o'))}")
    assert_correct(publication_result != "ok" or frame == b"n" * FILE_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
