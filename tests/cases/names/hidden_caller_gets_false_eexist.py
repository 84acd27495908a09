"""RENAME_NOREPLACE gives a false EEXIST to a caller outside the daemon's PID namespace."""

import sys
from pathlib import Path

from case_setup import IS_CONTROL, run_and_exit, start_cluster
from no_replace_of_directory_gives_false_eexist import run_renames

sys.path.append(str(Path(__file__).parents[2] / "posix"))
from pid_namespace import restart_mounts_in_pid_namespaces  # noqa: E402


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        if not IS_CONTROL:
            restart_mounts_in_pid_namespaces(cluster)
        return run_renames(*cluster.get_mount_paths())


if __name__ == "__main__":
    run_and_exit(run_case)
