"""An agent has powered a block server's host off. The leader and the other block server then
restart, as in an upgrade. The dead server is an unfenced writer again, its next fence fails because
the host is already off, and its arenas stay withheld until it runs again (docs/fencing.md).

Only the memory of those two recorded the fence. --control restarts only the block server.
"""

import time

from case_agent_hosts import (
    fence_first_server,
    list_unfenced_names,
    restart_servers,
    start_agent_cluster,
)
from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit

NEEDS_IDLE_MACHINE = True


def run_case() -> None:
    with start_agent_cluster() as cluster:
        fence_first_server(cluster)
        status = cluster.get_status()
        byte_count = status["free_bytes"] + status["withheld_bytes"] - 8 * MIB
        restart_servers(cluster, "block-1", *([] if IS_CONTROL else cluster.get_names("metadata-")))
        time.sleep(40)
        result = try_call(write_file, cluster.get_mount_path(1) / "large", bytes(byte_count))
        print(f"{result=} withheld_bytes={cluster.get_status()['withheld_bytes']} "
              f"unfenced servers: {list_unfenced_names(cluster)}")
        assert_correct(result == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
