"""Dropped packets lapse the lease of an idle mount in less than 4 s, because it must reconnect
afterwards. The control drops them for 2.5 s.
"""

import contextlib
import ctypes
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_faults import Proxy
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import sleep_until

PARTITION_SECONDS = 2.5 if IS_CONTROL else 3.9
# The age of each mount's lease when the partition starts, unless it has renewed again.
LEASE_AGES = (1.95, 1.7, 1.45)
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


def run_case():
    with start_cluster(mounts=len(LEASE_AGES), size="64M") as cluster:
        proxy = insert_dropping_proxy(cluster, range(len(LEASE_AGES)))
        # A resumed mount renews at once.
        names = cluster.get_names("mount-")
        cluster.pause(*names)
        start_time = time.monotonic() + 2 + max(LEASE_AGES)
        for name, age in zip(names, LEASE_AGES):
            sleep_until(start_time - age)
            cluster.resume(name)
        sleep_until(start_time)
        proxy.set_dropping(True)
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit(try_call, os.utime, path)
                     for path in cluster.get_mount_paths()]
            sleep_until(start_time + PARTITION_SECONDS)
            assert not any(call.done() and call.result() == "ok" for call in calls)
            proxy.set_dropping(False)
        outcomes = [call.result() for call in calls]
        print(f"utime after {time.monotonic() - start_time:.2f} s: {outcomes}")
        assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
