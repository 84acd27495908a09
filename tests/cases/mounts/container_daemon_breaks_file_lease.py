"""As daemon_breaks_file_lease, for a daemon in its own PID namespace."""

from case_faults import restart_mount_with_prefix
from case_setup import run_and_exit, start_cluster
from daemon_breaks_file_lease import is_lease_broken


def run_case():
    with start_cluster(mounts=1, size="256M") as cluster:
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child")
        return is_lease_broken(cluster.get_mount_path(0))


if __name__ == "__main__":
    run_and_exit(run_case)
