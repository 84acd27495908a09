"""As file_handle_of_alias_gives_estale, for a caller in a container. --control omits the unmount.
"""

from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.alias_handle import is_handle_stale


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = map(str, cluster.get_mount_paths())
        assert_correct(not is_handle_stale(a, b, must_unmount=not IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
