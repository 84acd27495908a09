"""Once no block server has answered for store_epoch_lease, mkdir gives EIO although every replica
is healthy (C1). The control pauses only one of the two block servers.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N208"
EPOCH_LEASE_SECONDS = 6


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout="3s", store_epoch_lease=f"{EPOCH_LEASE_SECONDS}s")
        with cluster.pause_processes(*cluster.get_names("block-")[IS_CONTROL:]):
            time.sleep(EPOCH_LEASE_SECONDS + 1)
            outcome = try_call(os.mkdir, cluster.get_mount_path(0) / "shot")
    print(f"mkdir: {outcome}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
