"""getcwd on A gives the path from before B's acknowledged rename while A's daemon is stopped."""

import os

from case_setup import IS_CONTROL, run_and_exit, start_cluster


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "old").mkdir()
        os.chdir(a / "old")
        try:
            if IS_CONTROL:
                (a / "old").rename(a / "new")
            cluster.pause("mount-0")
            if not IS_CONTROL:
                (b / "old").rename(b / "new")
            working_directory = os.getcwd()
        finally:
            cluster.resume("mount-0")
            os.chdir("/")
    print(f"getcwd: {working_directory}")
    return working_directory != str(a / "new")


if __name__ == "__main__":
    run_and_exit(run_case)
