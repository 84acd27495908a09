"""`quota set` counts all hard links below the directory in one command, which stops every replica
for about 1 s per million files (N190). It must count them in steps, and exactly.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from case_calls import MutationProbe
from case_setup import assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True
# Their names exceed one step of 65,536 rows.
FILE_COUNT = 32
LINKS_PER_FILE = 2100
INODE_LIMIT = 1000


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        def create_links(index: int) -> None:
            (source := mount_path / f"source-{index}").touch()
            (directory := mount_path / f"show/{index}").mkdir(parents=True)
            for link_index in range(LINKS_PER_FILE):
                os.link(source, directory / str(link_index))

        mount_path = cluster.get_mount_path(0)
        with ThreadPoolExecutor(FILE_COUNT) as executor:
            list(executor.map(create_links, range(FILE_COUNT)))
        probe = MutationProbe(mount_path)
        cluster.run_command("quota", "set", "/show", "--inodes", INODE_LIMIT)
        probe.stop_calls()
        assert_correct(cluster.get_counter("metadata.quota_preparation_step") >= 2)
        assert_correct(not probe.error_names)
        assert_correct(os.statvfs(mount_path / "show").f_ffree == INODE_LIMIT - 2 * FILE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
