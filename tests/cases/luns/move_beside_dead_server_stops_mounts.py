"""Both block servers die, and the LUNs of one are moved. The new server opens them, but gets no
watermark, so `lun move` times out and the mounts give EIO until the other LUNs move.
"""

from case_moves import is_mount_served, start_successor
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    """--control then follows the runbook, and moves the LUNs of the other server too."""
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="10s")
        cluster.kill("block-0", "block-1")
        run_and_print(cluster, *start_successor(cluster, 0), "--timeout", "10s")
        if IS_CONTROL:
            run_and_print(cluster, *start_successor(cluster, 1), check=True)
        assert_correct(is_mount_served(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
