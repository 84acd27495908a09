"""Every block server dies for good before one has stored a change of the replicas. Nothing commits
afterwards, including the `lun move` that would replace them.
"""

from case_moves import stall_until_killed, start_successor
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    """--control follows the runbook, and restarts one block server before the move."""
    with start_cluster(mounts=0, size="64M") as cluster:
        stall_until_killed(cluster, "block-0", "block-1")
        follower_names = set(cluster.get_names("metadata-")) - {cluster.get_leader()}
        run_and_print(cluster, "replica", "remove", *follower_names, "--timeout", "2s")
        cluster.kill("block-0", "block-1")
        arguments = start_successor(cluster, 0)
        if IS_CONTROL:
            cluster.start_process("block-1")
        else:
            run_and_print(cluster, *start_successor(cluster, 1), "--timeout", "5s")
        assert_correct(run_and_print(cluster, *arguments, "--timeout", "15s").returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
