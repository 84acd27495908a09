"""A block server's host crashes and reboots, and its server fences its predecessor. That server is
then stopped with SIGTERM, and the leader restarts. The other server powers the healthy host off,
although a server that was stopped in this way needs no fence (docs/fencing.md, FO3).

Only the old leader's memory recorded the fence. --control leaves out the leader's restart.
"""

import signal
import time

from case_agent_hosts import (
    boot_first_server,
    list_unfenced_names,
    restart_servers,
    start_agent_cluster,
)
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from harness import wait_until

# Above MoveController::kDrainTimeout.
OBSERVATION_SECONDS = 40


def run_case() -> None:
    with start_agent_cluster() as cluster:
        cluster.kill("block-0")
        boot_first_server(cluster)
        time.sleep(5)
        wait_until(lambda: not list_unfenced_names(cluster), "the earlier boot is fenced")
        cluster.run_command("wait-healthy")
        off_path = cluster.directory / "agent.off"
        assert not off_path.exists()

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            restart_servers(cluster, cluster.get_leader())
        time.sleep(OBSERVATION_SECONDS)
        assert_correct(not off_path.exists())


if __name__ == "__main__":
    run_and_exit(run_case)
