"""After a fence, a mapping accepts a store, and later shows the old bytes without an error (P3).

The control omits the fence.
"""

import ctypes
import os
import time

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "J17"


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "table"
        write_file(path, b"old")
        descriptor = os.open(path, os.O_RDWR)
        if not IS_CONTROL:
            cluster.run_command("fence", "mount-0")
            cluster.wait_until_writable(0)
        new_descriptor = os.open(path, os.O_RDWR)
        address = map_shared(new_descriptor, 3)
        ctypes.memmove(address, b"new", 3)
        # Another job's close writes the page back.
        LIBC.close(os.open(path, os.O_RDONLY))
        time.sleep(0.5)
        content = ctypes.string_at(address, 3)
        LIBC.munmap(address, 3)
        for number in (new_descriptor, descriptor):
            LIBC.close(number)
    print(f"after a store of b'new', the mapping holds {content!r}")
    assert_correct(content == b"new")


if __name__ == "__main__":
    run_and_exit(run_case)
