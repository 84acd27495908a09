"""After two replicas have moved to new addresses, the first still uses the old address of the
second. The failure of the third then stops the store, although a majority runs.
"""

import os
import signal
import time

from administration import choose_address, edit_config, pop_server
from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def replace_replica(cluster, old_name, new_name, host_number):
    """Follows "Replace, add or remove replicas" in docs/operations.md."""
    old_pid = cluster.get_pid(old_name)
    with edit_config(cluster) as config:
        pop_server(config["metadata_servers"], old_name)
        config["metadata_servers"].append({
            "name": new_name,
            "address": choose_address(cluster, host_number),
            "directory": f"replica-{host_number}",
        })
    cluster.start_server(new_name)
    cluster.run_command("replica", "replace", old_name, new_name)
    os.kill(old_pid, signal.SIGTERM)
    cluster.run_command("wait-healthy")


def run_case():
    """--control gives the second new replica another name too."""
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.run_command("wait-healthy")
        cluster.run_command("transfer-leadership", "metadata-2")
        replace_replica(cluster, "metadata-0", "metadata-0", 10)
        replace_replica(cluster, "metadata-1", "metadata-4" if IS_CONTROL else "metadata-1", 11)
        cluster.run_command("transfer-leadership", "metadata-0")
        (cluster.get_mount_path(0) / "before").mkdir()
        print(cluster.run_command("replica", "list").stdout)
        cluster.kill("metadata-2")
        time.sleep(15)
        outcome = try_call(os.mkdir, cluster.get_mount_path(0) / "after")
        status = cluster.get_status()
        print(f"15 s after the loss of one replica: mkdir: {outcome}, leader={status['leader']}")
        print([(server["name"], server["state"], server["problem"])
               for server in status["metadata_servers"]])
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
