"""A block server crashes, is fenced with `scsi`, and runs again as a standby. All servers run.
An election within the extended quarantine then resets its LUNs, although their owner has neither
changed nor restarted (docs/fencing.md). Without TAS, a reset stalls the owner for 30 s (J52).

The new leader orders the fence from the successor, which did not preempt the key. --control leaves
out the election.
"""

import time

from case_reservation_hosts import (
    count_resets,
    fence_first_server,
    restart_servers,
    start_reservation_cluster,
    start_servers,
)
from case_setup import IS_CONTROL, assert_correct, run_and_exit

OPEN_BUG = "J52"
NEEDS_IDLE_MACHINE = True


def run_case() -> None:
    with start_reservation_cluster("scsi") as cluster:
        fence_first_server(cluster)
        start_servers(cluster, "block-0")
        cluster.run_command("wait-healthy")
        time.sleep(3)
        initial_count = count_resets(cluster)
        if not IS_CONTROL:
            restart_servers(cluster, cluster.get_leader())
        time.sleep(8)
        reset_count = count_resets(cluster) - initial_count
        print(f"{reset_count=}")
        assert_correct(reset_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
