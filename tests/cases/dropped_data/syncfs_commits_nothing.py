"""syncfs returns 0 without committing an open file, so a crash of the mount loses its data."""

import os

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        descriptor = os.open(a / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        result = LIBC.fsync(descriptor) if IS_CONTROL else LIBC.syncfs(descriptor)
        cluster.kill("mount-0")
        LIBC.close(descriptor)
        data = (b / "frame").read_bytes()
        print(f"the sync returned {result}; after the crash the file holds {data}")
        assert_correct(result != 0 or data == b"data")


if __name__ == "__main__":
    run_and_exit(run_case)
