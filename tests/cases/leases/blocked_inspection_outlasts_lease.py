"""Without a lease, sendfile waits for as long as /proc/TID/syscall blocks the daemon (P3).

libinspection_stall.so imitates the kernels that can block that file.
"""

import os

from case_setup import assert_correct, run_and_exit, start_cluster
from scenarios.sendfile_outcomes import get_sendfile_outcome, open_clip


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        stall_path = cluster.directory / "stall"
        cluster.preload_library("libinspection_stall.so", ["mount-0"],
                                ARENAFS_INSPECTION_STALL=str(stall_path))
        source = open_clip(cluster)
        outcome = get_sendfile_outcome(cluster, source, stall_path.touch, stall_path.unlink)
        os.close(source)
    assert_correct(outcome not in ("blocked", "ok"))


if __name__ == "__main__":
    run_and_exit(run_case)
