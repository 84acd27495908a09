"""On a full array, truncating a file to 0 gives ENOSPC and frees nothing if the file has an
uncommitted write.
"""

import contextlib
import os

from case_calls import write_file
from case_setup import IS_CONTROL, KIB, BugReproduced, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, size="16M") as cluster:
        path = cluster.get_mount_path(0) / "log"
        volume = os.statvfs(cluster.get_mount_path(0))
        write_file(path, bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        try:
            # The control's write fits.
            os.write(descriptor, bytes(4 * KIB if IS_CONTROL else 512 * KIB))
        except OSError as error:
            print(f"write failed: {error.strerror}")
        try:
            os.truncate(path, 0)
            print("truncate succeeded")
        except OSError as error:
            print(f"truncate failed: {error.strerror}; size={os.stat(path).st_size}")
            raise BugReproduced
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


if __name__ == "__main__":
    run_and_exit(run_case)
