"""After the LUNs have moved to a temporary block server and back to the old name at a new address,
the followers still use the old address. A killed leader is then never replaced.
"""

import os
import signal
import time

from administration import choose_address, edit_config
from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def move_luns(cluster, new_name, host_number):
    """Follows "Move LUNs to another block server" in docs/operations.md."""
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        cluster.kill(server["name"], signal_number=signal.SIGTERM)
        server.update(name=new_name, address=choose_address(cluster, host_number))
    cluster.start_process(new_name)
    cluster.run_command("lun", "move", *(lun["id"] for lun in server["luns"]))
    cluster.run_command("wait-healthy")


def run_case():
    """--control gives the last block server a new name."""
    with start_cluster(mounts=1, size="256M", block_servers=1) as cluster:
        cluster.run_command("wait-healthy")
        move_luns(cluster, "block-1", 10)
        move_luns(cluster, "block-2" if IS_CONTROL else "block-0", 11)
        (cluster.get_mount_path(0) / "before").write_bytes(b"data")
        cluster.kill(cluster.get_leader())
        time.sleep(15)
        outcome = try_call(os.mkdir, cluster.get_mount_path(0) / "after")
        status = cluster.get_status()
        print(f"15 s after the loss of the leader: mkdir: {outcome}, leader={status['leader']}")
        print([(server["name"], server["state"], server["problem"])
               for server in status["metadata_servers"]])
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
