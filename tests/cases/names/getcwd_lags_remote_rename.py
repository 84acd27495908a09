"""getcwd on A never follows a rename that B made while A's daemon was stopped."""

import os

from case_setup import assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "old").mkdir()
        os.chdir(a / "old")
        with cluster.pause_processes("mount-0"):
            (b / "old").rename(b / "new")
        cluster.wait_until_writable(0)
        os.stat(".")
        assert_correct(os.getcwd() == str(a / "new"))


if __name__ == "__main__":
    run_and_exit(run_case)
