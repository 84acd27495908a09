"""Through an overlay, a write by a user outside the file's group keeps set-group-ID.

The file has mode 2666. A local file system clears the bit, and so does the mount without an
overlay. --control puts the layers on the local file system.
"""

import os
import stat

from case_calls import write_file
from case_overlays import USER_ID, mount_overlay, run_as_user
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layers = f"{directory if IS_CONTROL else mount}/layers"
        os.makedirs(f"{layers}/lower")
        for path in (f"{layers}/lower/tool", f"{layers}/lower/own", f"{mount}/tool"):
            write_file(path, b"tool")
            os.chown(path, 0, USER_ID if path.endswith("own") else 0)
            os.chmod(path, 0o2666)
        assert run_as_user(mount, "echo x >>tool")
        assert not os.stat(f"{mount}/tool").st_mode & stat.S_ISGID
        with mount_overlay(layers, f"{directory}/merged") as merged:
            assert run_as_user(merged, "echo x >>tool; echo x >>own")
            mode, member_mode = (os.stat(f"{merged}/{name}").st_mode for name in ("tool", "own"))
        print(f"mode={mode:o} member_mode={member_mode:o}")
        assert_correct(not mode & stat.S_ISGID and member_mode & stat.S_ISGID)


if __name__ == "__main__":
    run_and_exit(run_case)
