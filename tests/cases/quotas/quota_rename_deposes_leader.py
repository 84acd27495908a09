"""The rename of a directory of hard links into nested quotas deposes the leader (N190). The work is
the product of both counts, so few files stand in for millions under one quota.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import assert_correct, run_and_exit, start_cluster

DIRECTORY_COUNT = 32
FILE_COUNT = 600
QUOTA_COUNT = 100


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
        initial_count = cluster.get_counter("metadata_server.term_started")
        print("rename:", try_call(source.rename, target / "moved"))
        assert_correct(cluster.get_counter("metadata_server.term_started") == initial_count)


if __name__ == "__main__":
    run_and_exit(run_case)
