"""linkat of an open O_TMPFILE file gives ENOENT once the descriptor that created it is closed."""

import contextlib
import os
import time

from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_mounts


def check_link():
    with start_mounts("--size", "256M", mount_count=1) as (
        _,
        mount,
    ), contextlib.ExitStack() as stack:
        directory = os.open(mount, os.O_DIRECTORY)
        stack.callback(os.close, directory)
        writer = stack.enter_context(open(os.open(mount, os.O_TMPFILE | os.O_WRONLY), "wb", 0))
        writer.write(b"pixels")
        reader = stack.enter_context(open(f"/proc/self/fd/{writer.fileno()}", "rb"))
        if not IS_CONTROL:
            writer.close()
        # RELEASE is asynchronous.
        time.sleep(0.2)
        try:
            os.link(
                f"/proc/self/fd/{reader.fileno()}",
                "frame",
                dst_dir_fd=directory,
                follow_symlinks=True,
            )
        except FileNotFoundError:
            print(f"linkat gave ENOENT for an open file with the contents {reader.read()}")
            raise BugReproduced
        print("linkat succeeded")


if __name__ == "__main__":
    run_and_exit(check_link)
