"""A running status page never lists servers that `lun add` or `replica replace` added, so their
death shows nowhere.
"""

import contextlib
import json
import signal
import subprocess
import time
import urllib
import urllib.request

import harness
from administration import choose_address, edit_config, make_replica_entry, pop_server
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def start_status_page(cluster):
    """Returns a function that fetches a JSON document from a new status page."""
    address = choose_address(cluster, 30)
    cluster.start_child(
        harness.ARENAFS,
        "status-page",
        "--listen",
        address,
        "--config",
        cluster.config_path,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_document(path):
        with contextlib.suppress(OSError), opener.open(
            f"http://{address}{path}", timeout=10
        ) as response:
            return json.load(response)

    harness.wait_until(lambda: fetch_document("/targets"), "the status page answered")
    return fetch_document


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        # The control starts the status page after the changes instead of before them.
        if not IS_CONTROL:
            fetch_document = start_status_page(cluster)
        replica_entry, block_address = make_replica_entry(cluster, 3), choose_address(cluster, 2)
        with edit_config(cluster) as config:
            config["block_servers"].append(
                {
                    "name": "block-2",
                    "address": block_address,
                    "luns": [{"id": 20, "path": "luns/20", "size": "66M"}],
                }
            )
            pop_server(config["metadata_servers"], "metadata-0")
            config["metadata_servers"].append(replica_entry)
        cluster.run_command("format", "--name", "block-2")
        cluster.start_server("block-2")
        cluster.start_server("metadata-3")
        run_and_print(cluster, "lun", "add", 20, check=True)
        run_and_print(cluster, "replica", "replace", "metadata-0", "metadata-3", check=True)
        cluster.kill("metadata-0", signal_number=signal.SIGTERM)
        if IS_CONTROL:
            fetch_document = start_status_page(cluster)
        time.sleep(6)

        status = cluster.get_status()
        targets = fetch_document("/targets")[0]["targets"]
        missing_names = [
            server["name"]
            for server in status["metadata_servers"] + status["block_servers"]
            if server["metrics_address"] not in targets
        ]
        print("running servers that /targets omits:", missing_names)
        cluster.kill("block-2")
        time.sleep(6)
        states = {
            server["name"]: server["state"]
            for server in fetch_document("/api/status")["block_servers"]
        }
        print("block servers on the status page after SIGKILL of block-2:", states)
        assert_correct(not missing_names)
        assert_correct(states.get("block-2") == "unreachable")


if __name__ == "__main__":
    run_and_exit(run_case)
