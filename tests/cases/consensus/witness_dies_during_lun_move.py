"""The remaining block server stalls during a `lun move`, and then dies. The `lun move` that
replaces it must still commit, and the mounts must recover.
"""

import signal

from case_moves import is_mount_served, stall_until_killed, start_successor
from case_setup import assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        stall_until_killed(cluster, "block-1")
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        run_and_print(cluster, *start_successor(cluster, 0), check=True)
        cluster.kill("block-1")
        result = run_and_print(cluster, *start_successor(cluster, 1), "--timeout", "30s")
        assert_correct(result.returncode == 0)
        assert_correct(is_mount_served(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
