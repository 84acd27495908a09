"""The rename of a directory of hard links into a quota gives EXDEV, so `mv` copies it, which is not
atomic (Q8). The work is the product of the files and the crossed quotas, so few files stand in for
170,000 under one quota.

--control crosses one quota.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N190"
DIRECTORY_COUNT = 16
FILE_COUNT = 170
QUOTA_COUNT = 1 if IS_CONTROL else 100


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        def create_links(directory_index: int) -> None:
            directory = source / str(directory_index)
            directory.mkdir(parents=True)
            for index in range(FILE_COUNT):
                os.mknod(directory / str(index))
                os.link(directory / str(index), directory / f"{index}.link")

        source = cluster.get_mount_path(0) / "source"
        target = cluster.get_mount_path(0).joinpath(*"q" * QUOTA_COUNT)
        target.mkdir(parents=True)
        with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
            list(executor.map(lambda path: cluster.run_command("quota", "set", path, "--bytes", 1),
                              [target, *target.parents][:QUOTA_COUNT]))
            list(executor.map(create_links, range(DIRECTORY_COUNT)))
        outcome = try_call(source.rename, target / "moved")
        print("rename:", outcome)
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
