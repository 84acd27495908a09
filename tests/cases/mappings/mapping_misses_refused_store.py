"""msync succeeds although the mapping shows the old bytes of a refused store."""

import ctypes
import os
import time

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

MS_SYNC = 4


def run_case():
    """The control closes the fenced descriptor, so that the store is accepted."""
    with start_cluster(mounts=1, size="256M") as cluster:
        path = cluster.get_mount_path(0) / "table"
        write_file(path, b"old")
        fenced_descriptor = os.open(path, os.O_RDWR)
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        if IS_CONTROL:
            LIBC.close(fenced_descriptor)
        descriptor = os.open(path, os.O_RDWR)
        address = map_shared(descriptor, 3)
        ctypes.memmove(address, b"new", 3)
        # Another job's close writes the page back.
        LIBC.close(os.open(path, os.O_RDONLY))
        time.sleep(0.5)
        content = ctypes.string_at(address, 3)
        is_synced = LIBC.msync(address, 3, MS_SYNC) == 0
        LIBC.munmap(address, 3)
        LIBC.close(descriptor)
        if not IS_CONTROL:
            LIBC.close(fenced_descriptor)
    print(f"after a store of b'new', the mapping holds {content!r}, {is_synced=}")
    assert_correct(not (content != b"new" if is_synced else IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
