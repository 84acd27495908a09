"""After any change of the replicas, every query and mutation costs the leader a second request."""

import os
import re
import time
import urllib
import urllib.request

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


CALL_COUNT = 2000


def get_probe_count(cluster):
    leader = next(
        server for server in cluster.get_status()["metadata_servers"] if server["state"] == "leader"
    )
    with urllib.request.urlopen(f"http://{leader['metrics_address']}/metrics") as response:
        pattern = r'^arenafs_store_requests_total\{.*operation="get_replica_status".*\} (\S+)$'
        return float(re.search(pattern, response.read().decode(), re.MULTILINE)[1])


def run_case():
    """--control leaves the group unchanged."""
    with start_cluster(mounts=1, size="256M", metadata_servers=5) as cluster:
        if not IS_CONTROL:
            cluster.run_command("replica", "remove", "metadata-3", "metadata-4")
            cluster.kill("metadata-3", "metadata-4")
        time.sleep(3)
        initial_count = get_probe_count(cluster)
        for index in range(CALL_COUNT):
            os.path.exists(cluster.get_mount_path(0) / f"absent-{index}")
        probe_count = get_probe_count(cluster) - initial_count
        print(f"{CALL_COUNT} lookups caused {probe_count:.0f} get_replica_status requests")
        assert_correct(probe_count <= CALL_COUNT / 10)


if __name__ == "__main__":
    run_and_exit(run_case)
