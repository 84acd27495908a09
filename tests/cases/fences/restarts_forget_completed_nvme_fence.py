"""An `nvme` fence of a dead block server has succeeded. In its extended quarantine, the new owner
and then the leader restart, as in an upgrade. The dead server is an unfenced writer again, each
repetition of its fence fails because its key is gone, and a write into the space that `df` showed
gives ENOSPC (FO4, docs/fencing.md).

Only the memory of those two recorded the fence. --control restarts only the owner.
"""

import os
import time

from case_agent_hosts import list_unfenced_names
from case_calls import try_call, write_file
from case_reservation_hosts import fence_first_server, restart_servers, start_reservation_cluster
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit

OPEN_BUG = "J46"
NEEDS_IDLE_MACHINE = True


def run_case() -> None:
    with start_reservation_cluster("nvme") as cluster:
        fence_first_server(cluster)
        time.sleep(2)
        volume = os.statvfs(cluster.get_mount_path(1))
        byte_count = volume.f_bavail * volume.f_frsize - 8 * MIB
        restart_servers(cluster, "block-1")
        if not IS_CONTROL:
            restart_servers(cluster, cluster.get_leader())
        result = try_call(write_file, cluster.get_mount_path(1) / "large", bytes(byte_count))
        print(f"{result=} withheld_bytes={cluster.get_status()['withheld_bytes']} "
              f"unfenced servers: {list_unfenced_names(cluster)}")
        assert_correct(result == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
