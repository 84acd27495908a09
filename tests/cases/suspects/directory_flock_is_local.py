"""Two mounts hold LOCK_EX on one directory, and so do two descriptors of one mount after a remote
rename.
"""

import contextlib
import fcntl
import os

from case_setup import IS_CONTROL, run_and_exit, start_cluster


def try_lock(stack, path):
    descriptor = os.open(path, os.O_RDONLY)
    stack.callback(os.close, descriptor)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return True


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster, contextlib.ExitStack() as stack:
        a, b = cluster.get_mount_paths()
        (  # The control locks a regular file.
            (a / "shot").touch() if IS_CONTROL else (a / "shot").mkdir()
        )
        if not try_lock(stack, a / "shot"):
            return False
        is_shared_across_mounts = try_lock(stack, b / "shot")
        (b / "shot").rename(b / "renamed")
        is_shared_after_rename = try_lock(stack, a / "renamed")
        print(
            f"second LOCK_EX granted on B: {is_shared_across_mounts}; on A after B's rename:"
            f" {is_shared_after_rename}"
        )
        return is_shared_across_mounts or is_shared_after_rename


if __name__ == "__main__":
    run_and_exit(run_case)
