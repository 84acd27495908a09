"""replica remove treats a follower with a full or stalled disk as available, and all commits stop.
"""

from case_calls import MutationProbe
from case_faults import stall_log_disk
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """Removes both followers. --control leaves the disk of the second one working."""
    with start_cluster(mounts=1, size="256M") as cluster:
        leader = cluster.get_leader()
        healthy, stalled = (name for name in cluster.get_names("metadata-") if name != leader)
        flag_path = None if IS_CONTROL else stall_log_disk(cluster, stalled)
        probe = MutationProbe(cluster.get_mount_path(0))
        result = cluster.run_command(
            "replica", "remove", healthy, stalled, "--timeout", "65s", check=False
        )
        print(
            f"replica remove {healthy} {stalled}: exit code {result.returncode}\n"
            f"{result.stderr}{cluster.run_command('replica', 'list', check=False).stdout}"
        )
        if flag_path:
            flag_path.unlink()
        probe.stop_calls()
        assert_correct(not probe.error_names)
        assert_correct(probe.max_seconds <= 10)


if __name__ == "__main__":
    run_and_exit(run_case)
