"""`member retire` never ends while followers relay for the leader (O10, R13).

The links between the leader and the block servers fail. The relay keeps that replica the leader,
but the list of retired names is sent only over the failed links.
"""

import signal
import time

from case_partial_partition import insert_array_proxies, transfer_leadership
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    """--control has the same partition, and another leader."""
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        proxies = insert_array_proxies(cluster, "metadata-1")
        transfer_leadership(cluster, "metadata-0" if IS_CONTROL else "metadata-1")
        cluster.kill("mount-1", signal_number=signal.SIGTERM)
        for proxy in proxies:
            proxy.reject_connections()
        time.sleep(6)
        (cluster.get_mount_path(0) / "frame").write_bytes(bytes(100_000))
        print(f"leader={cluster.get_leader()}")
        result = run_and_print(cluster, "member", "retire", "mount-1", "--timeout", "15s")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
