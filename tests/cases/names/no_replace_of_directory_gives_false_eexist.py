"""RENAME_NOREPLACE of a directory gives EEXIST although source and target never exist together.

--control makes all calls on one mount.
"""

from case_setup import IS_CONTROL, run_and_exit, start_cluster
from scenarios.exclusive_renames import run_renames


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        run_renames(a, a if IS_CONTROL else b)


if __name__ == "__main__":
    run_and_exit(run_case)
