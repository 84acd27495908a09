"""After snapshots of nested directories, `chmod -R` exhausts the memory of the replicas. A majority
aborts, and a replica can abort again when it restarts with the same memory.

The first change of an inode saves a copy of it for each enclosing directory that has a snapshot.
check_state_size() refuses no change of attributes, so the state grows to several times the metadata
limit. Extended attributes only shorten the run. Promises ML1 and P1.
"""

import os

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from case_small_replicas import list_dead_replicas, restart_with_memory_limit

# 72 MiB of extended attributes, which is below the 84 MiB from which snapshots are refused.
FILE_COUNT = 384
ATTRIBUTES_PER_FILE = 3


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        restart_with_memory_limit(cluster)
        mount_path = cluster.get_mount_path(0)
        directory = mount_path.joinpath(*"abcdefghij")
        directory.mkdir(parents=True)
        paths = [directory / str(index) for index in range(FILE_COUNT)]
        for path in paths:
            path.touch()
            for index in range(ATTRIBUTES_PER_FILE):
                os.setxattr(path, f"user.{index}", bytes(64 * KIB))
        for root in [directory] if IS_CONTROL else [directory, *directory.parents]:
            if root.is_relative_to(mount_path):
                cluster.run_command("snapshot", "create", root, "daily", check=False)

        for path in paths:
            if (outcome := try_call(os.chmod, path, 0o600)) != "ok":
                print(f"chmod of file {path.name}: {outcome}")
                break
        dead_names = list_dead_replicas(cluster)
        print(f"dead replicas: {dead_names}")
        assert_correct(not dead_names)


if __name__ == "__main__":
    run_and_exit(run_case)
