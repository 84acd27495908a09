"""`replica remove` and `wait-healthy` count a learner, so one restart stops all I/O."""

import signal
import time

import administration
import harness
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        with administration.edit_config(cluster) as config:
            administration.pop_server(config["metadata_servers"], "metadata-0")
            config["metadata_servers"].append(administration.make_replica_entry(cluster, 3))
        cluster.start_process("metadata-3")
        harness.wait_until(lambda: "started" in cluster.read_log("metadata-3"), "its start")
        # The short timeout stands for a large store, or for a lost SSH session.
        run_and_print(
            cluster,
            "replica",
            "replace",
            "metadata-0",
            "metadata-3",
            "--timeout",
            "60s" if IS_CONTROL else "1ms",
        )
        time.sleep(2)
        states = {
            server["name"]: server["state"] for server in cluster.get_status()["metadata_servers"]
        }
        print(f"status: {states}")
        if run_and_print(cluster, "replica", "remove", "metadata-0").returncode != 0:
            return
        cluster.kill("metadata-0", signal_number=signal.SIGTERM)
        if run_and_print(cluster, "wait-healthy", "--timeout", "10s").returncode != 0:
            return
        run_and_print(cluster, "replica", "list")

        cluster.kill("metadata-1", signal_number=signal.SIGTERM)
        time.sleep(2)
        try:
            (cluster.get_mount_path(0) / "directory").mkdir()
        except OSError as error:
            print(f"mkdir with 2 of 3 replicas running: {error}")
            raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
