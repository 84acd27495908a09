"""A proxy that simulates lost packets."""

import contextlib
import ctypes
import socket
import struct

from case_faults import Proxy

SO_ATTACH_FILTER = 26
BPF_RETURN = 6


class DroppingProxy(Proxy):
    """Drops incoming packets in the kernel, so that TCP's retransmission timers apply."""

    def __init__(self):
        super().__init__()
        self.sockets = []

    def accept_connections(self, listener, target_port):
        self.sockets.append(listener)
        super().accept_connections(listener, target_port)

    def copy_bytes(self, source, target, is_request):
        self.sockets.append(source)
        super().copy_bytes(source, target, is_request)

    def set_dropping(self, is_dropping):
        kept_byte_count = 0 if is_dropping else 0xFFFFFFFF
        program = ctypes.create_string_buffer(struct.pack("H2xI", BPF_RETURN, kept_byte_count))
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                      struct.pack("HP", 1, ctypes.addressof(program)))


def insert_dropping_proxy(cluster, mount_indexes, proxy_class=DroppingProxy):
    """Restarts the mounts with the store behind a `proxy_class`, and returns it."""
    proxy = proxy_class()
    replacements = {
        f'"{address}"': f'"127.0.0.1:{proxy.add_listener(int(address.rpartition(":")[2]))}"'
        for address in map(cluster.get_address, cluster.get_names("metadata-"))}
    cluster.restart_mounts(mount_indexes,
                           cluster.write_config_variant("dropping.toml", replacements))
    return proxy
