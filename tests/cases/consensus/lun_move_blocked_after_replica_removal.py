"""After `replica remove`, three healthy replicas elect no leader while the block server is dead, so
`lun move` cannot repair it.
"""

import signal
import time

from administration import choose_address, edit_config, pop_server
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=0, size="64M", metadata_servers=5, block_servers=1) as cluster:
        removed_names = ["metadata-3", "metadata-4"]
        with edit_config(cluster) as config:
            for name in removed_names:
                pop_server(config["metadata_servers"], name)
        run_and_print(cluster, "replica", "remove", *removed_names, check=True)
        cluster.kill(*removed_names, signal_number=signal.SIGTERM)
        # Step 5 of docs/operations.md copies the file and needs no restart. The control restarts.
        if IS_CONTROL:
            for server in config["metadata_servers"]:
                cluster.kill(server["name"], signal_number=signal.SIGTERM)
                cluster.start_process(server["name"])
                cluster.run_command("wait-healthy")
        run_and_print(cluster, "wait-healthy", check=True)

        # The block server's host dies. Before the move, the leader pauses for 2 s and resumes.
        cluster.kill("block-0")
        leader = cluster.get_leader()
        cluster.pause(leader)
        time.sleep(2)
        cluster.resume(leader)
        new_address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            server = config["block_servers"][0]
            server.update(name="block-1", address=new_address)
        cluster.start_process("block-1")
        for _ in range(5):
            time.sleep(2)
            move = run_and_print(
                cluster,
                "lun",
                "move",
                *(lun["id"] for lun in server["luns"]),
                "--attest-off",
                "block-0",
                "--timeout",
                "20s",
                check=False
            )
            if move.returncode == 0:
                return
        raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
