"""close returns 0 although its mapping's stores were refused, if a second descriptor maps the file
(P1).
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from harness import run_arenafs


FILE_SIZE = 4 << 20


def run_case():
    """The control leaves out the second mapping, so the writer's own close reports the refusal."""
    with start_mounts("--size", "256M") as (directory, mount_a, mount_b):
        os.mkdir(mount_a + "/shot")
        run_arenafs("quota", "set", mount_a + "/shot", "--bytes", "64K",
                    "--config", directory + "/arenafs.toml")
        writer = os.open(mount_a + "/shot/frame", os.O_RDWR | os.O_CREAT)
        os.ftruncate(writer, FILE_SIZE)
        writer_address = map_shared(writer, FILE_SIZE)
        viewer = os.open(mount_a + "/shot/frame", os.O_RDWR)
        viewer_address = None if IS_CONTROL else map_shared(viewer, FILE_SIZE)

        ctypes.memset(writer_address, 7, FILE_SIZE)
        # The viewer stores nothing, and ends first.
        if viewer_address:
            LIBC.munmap(viewer_address, FILE_SIZE)
        viewer_result = LIBC.close(viewer)
        LIBC.munmap(writer_address, FILE_SIZE)
        writer_result = LIBC.close(writer)
        stored_count = read_file(mount_b + "/shot/frame").count(7)
    print(
        f"close of the viewer returned {viewer_result}; close of the writer returned"
        f" {writer_result}; stored bytes on B: {stored_count} of {FILE_SIZE}"
    )
    assert_correct(writer_result != 0 or stored_count == FILE_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
