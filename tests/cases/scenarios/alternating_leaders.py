"""Counts the elections of a cluster under a lasting fault."""

import signal
import time

from case_calls import MutationProbe
from case_setup import IS_CONTROL, assert_correct, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD, Proxy, ProxyGroup, ProxyLoop


def run_case(duration_seconds: int = 30) -> None:
    """--control leaves the block server connected."""
    with start_cluster(mounts=2, size="1G") as cluster:
        loop = ProxyLoop()
        addresses = [cluster.get_address(name) for name in ("metadata-1", "metadata-2")]
        proxies = ProxyGroup(Proxy(loop, address) for address in addresses)
        config_path = cluster.write_config_variant("block.toml", {
            f'"{address}"': f'"{proxy.address}"' for address, proxy in zip(addresses, proxies)})
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start_process("block-0", config_path)
        mount_proxy = cluster.insert_proxies([0, 1]).store[0]
        cluster.run_command("wait-healthy")
        cluster.run_command("transfer-leadership", "metadata-1")
        probe = MutationProbe(cluster.get_mount_path(0))
        mount_proxy.set_policy(BLACK_HOLE)
        if not IS_CONTROL:
            proxies.set_policy(BLACK_HOLE)
        time.sleep(duration_seconds)
        probe.stop_calls()
        count = sum(cluster.read_log(name).count("handing over")
                    for name in cluster.get_names("metadata-"))
        print(f"{count} handovers in {duration_seconds} s")
        ProxyGroup([*proxies, mount_proxy]).set_policy(FORWARD)
        assert_correct(count <= 2)
