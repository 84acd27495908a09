"""While A's daemon is stopped, getcwd on A gives the name that B's completed rename has removed.

The control resumes the daemon, and walks a path in the directory first.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N18"


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "old").mkdir()
        os.chdir(a / "old")
        with cluster.pause_processes("mount-0"):
            (b / "old").rename(b / "new")
            directory = os.getcwd()
        if IS_CONTROL:
            cluster.wait_until_writable(0)
            os.stat(".")
            directory = os.getcwd()
        print(f"directory={directory}")
        assert_correct(directory == str(a / "new"))


if __name__ == "__main__":
    run_and_exit(run_case)
