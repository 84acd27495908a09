"""As file_handle_of_alias_gives_estale, for a caller outside the daemon's PID namespace.

--control omits the unmount.
"""

from case_setup import IS_CONTROL, run_and_exit, start_cluster
from file_handle_of_alias_gives_estale import is_handle_stale
from hidden_caller_gets_false_eexist import restart_mounts_in_pid_namespaces


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        restart_mounts_in_pid_namespaces(cluster)
        a, b = map(str, cluster.get_mount_paths())
        return is_handle_stale(a, b, must_unmount=not IS_CONTROL)


if __name__ == "__main__":
    run_and_exit(run_case)
