"""A block server that misses `replica replace` of the only replica never finds the store again, so
its LUNs take no write under a new grant, and no fence is confirmed.
"""

import signal
import time

from administration import edit_config, make_replica_entry
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    """--control pauses no block server, and keeps the old replica running for 3 s."""
    with start_cluster(mounts=1, size="256M", metadata_servers=1) as cluster:
        with edit_config(cluster) as config:
            config["metadata_servers"] = [make_replica_entry(cluster, 1)]
        cluster.start_server("metadata-1")
        with cluster.pause_processes(*([] if IS_CONTROL else ["block-1"])):
            run_and_print(cluster, "replica", "replace", "metadata-0", "metadata-1", check=True)
            if IS_CONTROL:
                time.sleep(3)
            cluster.kill("metadata-0", signal_number=signal.SIGTERM)
        assert_correct(not run_and_print(cluster, "fence", "mount-0").returncode)


if __name__ == "__main__":
    run_and_exit(run_case)
