"""A takeover adopts a fenced page lease, and a store then undoes a synced write (P1, D5).

mount-0 truncates a file through an `O_RDWR` descriptor, which takes the exclusive page lease, and
is fenced before any page load. The daemon keeps that lease, and its successor stamps it with the
new generation. The store knows no such lease, so mount-1's write recalls no page. The mapping stays
stale, and the writeback of a store to other bytes of the page restores the old data.
"""

import contextlib
import mmap
import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import run_arenafs


def run_case():
    """--control leaves the fence out."""
    with start_cluster(mounts=2, size="1G") as cluster:
        path, other_path = (cluster.get_mount_path(index) / "index" for index in range(2))
        path.write_bytes(b"." * 8192)
        with open(path, "rb"):
            descriptor = os.open(path, os.O_RDWR)
            os.ftruncate(descriptor, 4096)
            if not IS_CONTROL:
                cluster.run_command("fence", "mount-0")
            cluster.wait_until_writable(0)
            with contextlib.suppress(OSError):
                os.close(descriptor)
            time.sleep(1)
            run_arenafs("mount", "--takeover", cluster.get_mount_path(0))

            with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), 4096) as mapping:
                assert mapping[100:106] == b"......"
                with open(other_path, "r+b", 0) as other_file:
                    os.pwrite(other_file.fileno(), b"synced", 100)
                    os.fsync(other_file.fileno())
                time.sleep(2)
                mapped_bytes = mapping[100:106]
                mapping[0:1] = b"x"
                mapping.flush()
        stored_bytes = other_path.read_bytes()[100:106]
        print(f"{mapped_bytes=} {stored_bytes=}")
        assert_correct(mapped_bytes == stored_bytes == b"synced")


if __name__ == "__main__":
    run_and_exit(run_case)
