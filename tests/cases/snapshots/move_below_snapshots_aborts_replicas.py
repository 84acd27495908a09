"""`mv` of files into a new directory below snapshots passes the metadata limit, and the replicas
abort (ML1, P1).

CopyEstimate::add_moved_entry() lists the snapshots of the inode's old link. apply_rename() inserts
the new link and then calls touch_inode(), which saves the inode once for each root above the
target, although no snapshot contains it. The estimate is zero if the target directory is later than
the snapshots. Extended attributes only shorten the run. --control moves to a directory without one.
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
        (mount_path / "incoming").mkdir()
        paths = [mount_path / "incoming" / str(index) for index in range(FILE_COUNT)]
        for path in paths:
            path.touch()
            for index in range(ATTRIBUTES_PER_FILE):
                os.setxattr(path, f"user.{index}", bytes(64 * KIB))
        directory = mount_path
        for name in "abcdefghijkl":
            (directory := directory / name).mkdir()
            cluster.run_command("snapshot", "create", directory, "daily")
        (target := (mount_path if IS_CONTROL else directory) / "delivery").mkdir()

        for path in paths:
            if (outcome := try_call(os.rename, path, target / path.name)) != "ok":
                print(f"rename of file {path.name}: {outcome}")
                break
        dead_names = list_dead_replicas(cluster)
        print(f"dead replicas: {dead_names}")
        assert_correct(not dead_names)


if __name__ == "__main__":
    run_and_exit(run_case)
