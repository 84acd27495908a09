"""Host names fail: if the first address drops packets, while the name service is silent, and if the
server's own machine maps its name to 127.0.1.1. The script has a network namespace of its own.
"""

import os
import signal
import socket
import subprocess

from c_library import LIBC
from case_faults import enter_mount_namespace
from case_setup import ARENAFS, assert_correct, run_and_exit, start_cluster
from harness import wait_until

CLONE_NEWNET = 0x40000000


def is_block_server_reached(config_path):
    """Runs `status`, which must end long before the 60 s that the resolver waits."""
    result = subprocess.run([ARENAFS, "status", "--json", "--config", config_path],
                            capture_output=True, text=True, timeout=20)
    return '"open_lun_ids"' in result.stdout


def run_case():
    enter_mount_namespace()
    assert LIBC.unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ.update(RESOLV_MULTI="on", RES_OPTIONS="timeout:30 attempts:2")
    failures = []
    with start_cluster(mounts=0, metadata_servers=1, block_servers=1, size="64M") as cluster:
        hosts = "127.0.0.2 two-addresses\n127.0.0.9 two-addresses\n127.0.1.1 own-name\n"
        for name, text in {"hosts": hosts, "resolv.conf": "nameserver 127.0.0.1\n"}.items():
            (cluster.directory / name).write_text(text)
            subprocess.run(["mount", "--bind", cluster.directory / name, f"/etc/{name}"],
                           check=True)
        address = cluster.get_address("block-0")
        port = int(address.rpartition(":")[2])

        def write_config(host):
            return cluster.write_config_variant(f"{host}.toml", {address: f"{host}:{port}"})

        def restart_server(host):
            cluster.kill("block-0", signal_number=signal.SIGTERM)
            start_count = cluster.read_log("block-0").count(" started")
            cluster.start_process("block-0", write_config(host))
            wait_until(lambda: cluster.read_log("block-0").count(" started") > start_count,
                       "block-0 started")

        with socket.socket(type=socket.SOCK_DGRAM) as silent_name_server:
            silent_name_server.bind(("127.0.0.1", 53))
            try:
                is_block_server_reached(write_config("unknown-name"))
            except subprocess.TimeoutExpired:
                failures.append("`status` waited for the name service")

        # A listener whose backlog is full drops packets.
        with socket.create_server(("127.0.0.2", port), backlog=0), socket.create_connection(
                ("127.0.0.2", port)):
            restart_server("127.0.0.9")
            if not any(is_block_server_reached(write_config("two-addresses")) for _ in range(3)):
                failures.append("the second address was not tried")

        restart_server("own-name")
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.5", port)) != 0:
                failures.append("the server listens only on 127.0.1.1")
    print("failures:", failures)
    assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
