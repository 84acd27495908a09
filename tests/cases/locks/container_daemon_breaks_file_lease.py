"""As daemon_breaks_file_lease, for a caller in a container."""

from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit
from scenarios.file_lease import is_lease_broken


def run_case():
    with start_cluster_for_container(mounts=1, size="256M") as cluster:
        assert_correct(not is_lease_broken(cluster.get_mount_path(0)))


if __name__ == "__main__":
    run_and_exit(run_case)
