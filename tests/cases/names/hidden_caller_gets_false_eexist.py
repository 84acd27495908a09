"""RENAME_NOREPLACE gives a false EEXIST to a caller in a container."""

from case_containers import start_cluster_for_container
from case_setup import run_and_exit
from scenarios.exclusive_renames import run_renames


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        run_renames(*cluster.get_mount_paths())


if __name__ == "__main__":
    run_and_exit(run_case)
