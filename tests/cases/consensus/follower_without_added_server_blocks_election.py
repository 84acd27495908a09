"""A block server is added as documented, and it cannot reach one follower. That follower prevents
elections once it has the longest log (C1).

The new server is not in the follower's configuration file, and has never called it. So the follower
must learn of it from another replica.
"""

import os
import signal
import time

from administration import choose_address, edit_config
from case_partial_partition import transfer_leadership
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, Proxy, ProxyLoop


def add_block_server(cluster: FaultCluster, proxy: Proxy) -> None:
    """Adds block-1 with LUN 8. It reaches metadata-1 only through `proxy`."""
    lun = cluster.load_config()["block_servers"][0]["luns"][0] | {"id": 8, "path": "new-8.img"}
    with open(cluster.directory / lun["path"], "wb") as file:
        file.truncate(cluster.get_lun_paths()[0].stat().st_size)
    with edit_config(cluster) as config:
        config["block_servers"].append(
            {"name": "block-1", "address": choose_address(cluster, 50), "luns": [lun]})
    cluster.run_command("format", "--name", "block-1")
    cluster.start_process("block-1", cluster.write_config_variant(
        "proxied.toml", {f'"{cluster.get_address("metadata-1")}"': f'"{proxy.address}"'}))
    cluster.run_command("lun", "add", 8)
    wait_until(lambda: any(witness["lun_id"] == 8 for witness
                           in cluster.run_json_command("replica", "list")["witnesses"]),
               "LUN 8 became a witness")


def run_case() -> None:
    """--control leaves the partition out."""
    with start_cluster(mounts=1, size="256M", block_servers=1) as cluster:
        cluster.run_command("wait-healthy")
        transfer_leadership(cluster, "metadata-0")
        proxy = Proxy(ProxyLoop(), cluster.get_address("metadata-1"))
        proxy.set_policy(FORWARD if IS_CONTROL else BLACK_HOLE)
        add_block_server(cluster, proxy)

        cluster.kill("metadata-2", signal_number=signal.SIGTERM)
        os.mkdir(cluster.get_mount_path(0) / "shot")
        (cluster.get_mount_path(0) / "shot/frame").write_bytes(b"acknowledged")
        cluster.kill("metadata-0")
        cluster.start_process("metadata-2")

        deadline = time.monotonic() + 30
        while not (status := cluster.get_status())["leader"] and time.monotonic() < deadline:
            time.sleep(0.2)
        print([(server["name"], server["state"], server.get("problem"))
               for server in status["metadata_servers"] + status["block_servers"]])
        proxy.set_policy(FORWARD)
        print(f"leader={status['leader']}, after the partition: leader={cluster.get_leader()}")
        assert_correct(status["leader"])


if __name__ == "__main__":
    run_and_exit(run_case)
