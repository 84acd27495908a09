"""Two descriptors of one mount hold LOCK_EX on one directory after a remote rename."""

import contextlib
import fcntl
import os

from case_setup import assert_correct, run_and_exit, start_cluster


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
        (a / "shot").mkdir()
        assert try_lock(stack, a / "shot")
        (b / "shot").rename(b / "renamed")
        assert_correct(not try_lock(stack, a / "renamed"))


if __name__ == "__main__":
    run_and_exit(run_case)
