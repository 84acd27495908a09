"""A replica that reaches the other replicas and the mounts, but no block server."""

import signal

from fault_cluster import get_redirect_environment
from tcp_proxy import Proxy, ProxyGroup, ProxyLoop


class RejectingProxy(Proxy):
    def __init__(self, loop, target_address):
        self._is_rejecting, self._transports = False, []
        super().__init__(loop, target_address)

    def reject_connections(self):
        """Resets every open and later connection, as a firewall's REJECT rule does."""
        async def abort_transports():
            self._is_rejecting = True
            for transport in self._transports:
                transport.abort()

        self._loop.run_coroutine(abort_transports())

    def _accept_connection(self, reader, writer):
        if self._is_rejecting:
            writer.transport.abort()
        else:
            self._transports.append(writer.transport)
            super()._accept_connection(reader, writer)


def insert_array_proxies(cluster, replica_name):
    """Returns the proxies of both directions between `replica_name` and all block servers."""
    loop, proxies = ProxyLoop(), ProxyGroup()

    def restart_behind_proxies(names, target_names):
        replacements = {}
        for address in map(cluster.get_address, target_names):
            proxies.append(RejectingProxy(loop, address))
            replacements[f'"{address}"'] = f'"{proxies[-1].address}"'
        config_path = cluster.write_config_variant(f"proxies-{names[0]}.toml", replacements)
        cluster.kill(*names, signal_number=signal.SIGTERM)
        for name in names:
            cluster.start_process(name, config_path, get_redirect_environment(proxies))
        cluster.run_command("wait-healthy")

    restart_behind_proxies([replica_name], cluster.get_names("block-"))
    restart_behind_proxies(cluster.get_names("block-"), [replica_name])
    return proxies


def transfer_leadership(cluster, name):
    cluster.run_command("transfer-leadership", name)
    assert cluster.get_leader() == name
