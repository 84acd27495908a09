"""A restore puts the LUNs of block-1 on block-0, and only block-0's own are adopted and then moved.
The leader replaces block-0 without a raise on it, although it still stores the watermark. One empty
and one lagging replica then elect a leader without acknowledged files (P1).
"""

import os
import shutil
import signal
import time

from administration import edit_config, pop_server
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import get_redirect_environment
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, Proxy, ProxyLoop


def run_case() -> None:
    """--control adopts every LUN."""
    with start_cluster(mounts=1, size="256M") as cluster:
        root = cluster.get_mount_path(0)
        address = cluster.get_address("block-1")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        names = cluster.get_names("metadata-")
        cluster.kill(*names, "block-0", "block-1")
        for name in names:
            shutil.rmtree(cluster.directory / name)
        with edit_config(cluster) as config:
            own_luns = config["block_servers"][0]["luns"]
            other_luns = pop_server(config["block_servers"], "block-1")["luns"]
            config["block_servers"][0]["luns"] = own_luns + other_luns
        cluster.start_process("block-0")
        arguments = ("backup", "restore", backup_path, "--name", names[0])
        wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0,
                   "the restore succeeded", timeout=40)
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        lun_ids = [lun["id"] for lun in own_luns]
        selection = ["--all"] if IS_CONTROL else ["--lun", *lun_ids]
        run_and_print(cluster, "backup", "adopt", *selection, check=True)
        cluster.wait_until_writable(0)

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            servers = config["block_servers"]
            servers.append(servers[0] | {"name": "block-2", "address": address, "luns": own_luns})
            servers[0]["luns"] = other_luns
        proxy = Proxy(ProxyLoop(), address)
        proxy_path = cluster.write_config_variant("proxy.toml", {address: proxy.address})
        cluster.kill(*names, signal_number=signal.SIGTERM)
        for name in ("block-0", "block-2"):
            cluster.start_process(name)
        for name in names:
            cluster.start_process(name, proxy_path, get_redirect_environment([proxy]))
        cluster.wait_until_writable(0)
        # The replicas reach block-2 only after the move, which widens a window of 200 ms.
        proxy.set_policy(BLACK_HOLE)
        run_and_print(cluster, "lun", "move", *lun_ids, "--timeout", "8s")
        leader = cluster.get_leader()
        lagging_name, empty_name = sorted(set(names) - {leader})
        cluster.kill(lagging_name)
        proxy.set_policy(FORWARD)
        # In 0.3.1, the witnesses do not change.
        deadline = time.monotonic() + 15
        wait_until(lambda: "block-2" in cluster.run_command("replica", "list").stdout
                   or time.monotonic() > deadline, "block-2 became a witness")
        with open(root / "frame", "wb", 0) as file:
            file.write(b"acknowledged")
            os.fsync(file.fileno())
        run_and_print(cluster, "replica", "list")

        cluster.kill(leader, empty_name, "mount-0")
        shutil.rmtree(cluster.directory / empty_name)
        for name in (lagging_name, empty_name):
            cluster.start_process(name)
        time.sleep(6)
        print(f"leader without the complete log: {cluster.get_status()['leader']}")
        for name in (leader, "mount-0"):
            cluster.start_process(name)
        wait_until(root.is_mount, "mount-0 started")
        file_names = os.listdir(root)
        run_and_print(cluster, "status")
        print(f"file_names={file_names}")
        assert_correct("frame" in file_names)


if __name__ == "__main__":
    run_and_exit(run_case)
