"""A follower that reaches no block server and has the longest log prevents elections (C1, R12).

metadata-1 is cut off from the block servers, which `wait-healthy` must report. The leader dies
while metadata-2 restarts. The survivors reach each other, and metadata-2 reaches every witness. But
only metadata-1 can get the votes, so it must read and raise the watermark through metadata-2.
"""

import os
import signal
import time

from case_partial_partition import insert_array_proxies, transfer_leadership
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD


def run_case():
    """--control leaves the partition out."""
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        proxies = insert_array_proxies(cluster, "metadata-1")
        transfer_leadership(cluster, "metadata-0")
        proxies.set_policy(FORWARD if IS_CONTROL else BLACK_HOLE)
        time.sleep(2)
        health = cluster.run_command("wait-healthy", "--timeout", "10s" if IS_CONTROL else "2s",
                                     check=False)
        is_reported = "metadata-1: it does not reach block-0, block-1" in health.stderr

        cluster.kill("metadata-2", signal_number=signal.SIGTERM)
        path, data = cluster.get_mount_path(0) / "frame", os.urandom(100_000)
        path.write_bytes(data)
        cluster.kill("metadata-0")
        cluster.start_process("metadata-2")

        deadline = time.monotonic() + 30
        while not (status := cluster.get_status())["leader"] and time.monotonic() < deadline:
            time.sleep(0.2)
        print([(server["name"], server["state"], server.get("problem"))
               for server in status["metadata_servers"] + status["block_servers"]])
        try:
            result = "intact" if path.read_bytes() == data else "wrong"
        except OSError as error:
            result = error.strerror
        print(f"leader={status['leader']} read={result}")
        proxies.set_policy(FORWARD)
        print(f"after the partition: leader={cluster.get_leader()}")
        assert_correct(status["leader"] and result == "intact")
        assert_correct(health.returncode == 0 if IS_CONTROL else health.returncode and is_reported)


if __name__ == "__main__":
    run_and_exit(run_case)
