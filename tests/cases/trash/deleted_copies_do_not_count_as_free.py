"""After a file and its `cp` copy are both deleted, `df` counts their space as used, and `fallocate`
gives ENOSPC on the empty volume, until the entries of the trash expire (24 hours).

retain_inode() computes `exclusive_bytes` once, and omits each extent that has another reference at
that time. A deleted file that a snapshot had at its deletion has the same effect after the snapshot
is deleted. Promises TR7, S13, S18 and D33.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G10"
FILE_SIZE = 160 * MIB


def get_free_bytes(mount_path):
    usage = os.statvfs(mount_path)
    return usage.f_bavail * usage.f_frsize


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path = cluster.get_mount_path(0)
        capacity = get_free_bytes(mount_path)
        (mount_path / "plate").write_bytes(bytes(FILE_SIZE))
        if not IS_CONTROL:
            with (open(mount_path / "plate", "rb") as source,
                  open(mount_path / "copy", "wb") as copy):
                while os.copy_file_range(source.fileno(), copy.fileno(), FILE_SIZE):
                    pass
        for path in list(mount_path.iterdir()):
            path.unlink()
        deadline = time.monotonic() + 15
        while get_free_bytes(mount_path) < capacity - MIB and time.monotonic() < deadline:
            time.sleep(0.1)
        free_bytes = get_free_bytes(mount_path)
        with open(mount_path / "new", "wb") as file:
            outcome = try_call(os.posix_fallocate, file.fileno(), 0, FILE_SIZE)
        print(f"free_bytes={free_bytes} of {capacity} on the empty volume, fallocate: {outcome}")
        assert_correct(free_bytes >= capacity - MIB and outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
