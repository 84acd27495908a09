"""Faults of the replicas that several scripts share."""

import shutil
import signal

from fault_cluster import FaultCluster, get_redirect_environment
from tcp_proxy import Proxy, ProxyGroup, ProxyLoop


def insert_watermark_proxies(cluster: FaultCluster) -> ProxyGroup:
    """Restarts the replicas, which then reach the block servers through the returned proxies."""
    loop = ProxyLoop()
    addresses = [cluster.get_address(name) for name in cluster.get_names("block-")]
    proxies = ProxyGroup(Proxy(loop, address) for address in addresses)
    config_path = cluster.write_config_variant("watermark-proxies.toml", {
        f'"{address}"': f'"{proxy.address}"' for address, proxy in zip(addresses, proxies)})
    names = cluster.get_names("metadata-")
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name, config_path, get_redirect_environment(proxies))
    cluster.run_command("wait-healthy")
    cluster.wait_until_writable(0)
    return proxies


def format_with_epoch_lease(cluster: FaultCluster, duration: str) -> None:
    """Erases the volume, because a former witness keeps the lease that it last recorded."""
    cluster.set_timers(store_epoch_lease=duration)
    cluster.stop()
    cluster.run_command("format", "--force")
    cluster.start()


def copy_majority(cluster: FaultCluster) -> None:
    for name in cluster.get_names("metadata-")[:2]:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")


def roll_back_majority(cluster: FaultCluster) -> None:
    """Kills all replicas, and starts two of them from the directories of copy_majority()."""
    names = cluster.get_names("metadata-")
    cluster.kill(*names)
    for name in names[:2]:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        cluster.start_process(name)
