"""After a host has lost its power and was attested off, no later server of its LUNs is fenced. A
crash and restart of the new owner then leaves every member's fence unconfirmed (FO4, FO7, P3).

`agent` now fails for a host that is already off, so its writer stays first in `unfenced_writers`.
MoveController::select_writer_to_fence() returns only the first due writer, so the restarted server
never fences its own predecessor. --control lets the agent find the host on.
"""

import time

from case_agent_hosts import attest_first_host, list_unfenced_names, start_agent_cluster
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print
from harness import wait_until


def run_case():
    with start_agent_cluster() as cluster:
        (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
        if not IS_CONTROL:
            (cluster.directory / "agent.off").touch()
        cluster.kill("block-0")
        wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
                   "the LUNs have moved")
        attest_first_host(cluster)
        run_and_print(cluster, "fence", "mount-0", check=True)

        cluster.kill("block-1")
        cluster.start_process("block-1")
        time.sleep(5)
        (cluster.get_mount_path(1) / "frame").write_bytes(b"new data")
        result = run_and_print(cluster, "fence", "mount-1")
        run_and_print(cluster, "status")
        print(f"unfenced servers: {list_unfenced_names(cluster)}")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
