"""transfer-leadership chooses a follower with a full or stalled disk, and mutations starve."""

from case_calls import MutationProbe
from case_faults import stall_log_disk
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    """--control stalls no disk."""
    with start_cluster(mounts=1, size="256M") as cluster:
        leader = cluster.get_leader()
        stalled = next(name for name in cluster.get_names("metadata-") if name != leader)
        flag_path = None if IS_CONTROL else stall_log_disk(cluster, stalled)
        probe = MutationProbe(cluster.get_mount_path(0))
        # No target is named, and the other follower is healthy. The default timeout is 10 minutes.
        result = cluster.run_command("transfer-leadership", "--timeout", "65s", check=False)
        print(f"transfer-leadership: exit code {result.returncode}\n{result.stdout}{result.stderr}")
        if flag_path:
            flag_path.unlink()
        probe.stop_calls()
        assert_correct(result.returncode == 0)
        assert_correct(not probe.error_names)
        assert_correct(probe.max_seconds <= 3)


if __name__ == "__main__":
    run_and_exit(run_case)
