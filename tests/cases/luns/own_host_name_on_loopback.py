"""Red Hat's cloud images map the machine's own name to 127.0.0.1 and ::1, and a server listens only
on one of them. The name localhost must not open a server to other machines.
"""

import signal
import socket

from c_library import LIBC
from case_faults import enter_mount_namespace
from case_hosts import run_program
from case_setup import assert_correct, run_and_exit, start_cluster
from harness import wait_until

CLONE_NEWUTS = 0x04000000
CLONE_NEWNET = 0x40000000
# Each stands for the address of a network adapter.
IPV4_ADDRESS = "127.0.0.5"
IPV6_ADDRESS = "fd00::5"
NAMES = "array.studio array localhost other"
IPV4_HOSTS = f"127.0.0.1 {NAMES}\n"
DUAL_HOSTS = f"{IPV4_HOSTS}::1 {NAMES}\n"
# The hosts file, the machine's name, the server's name, and the addresses that reach the server.
SCENARIOS = [(DUAL_HOSTS, "array", "array.studio", {IPV4_ADDRESS, IPV6_ADDRESS}),
             (IPV4_HOSTS, "array.studio", "array", {IPV4_ADDRESS}),
             (DUAL_HOSTS, "array", "other", set()),
             (DUAL_HOSTS, "localhost", "localhost", set())]


def is_listening(host: str, port: int) -> bool:
    try:
        socket.create_connection((host, port)).close()
    except ConnectionRefusedError:
        return False
    return True


def run_case() -> None:
    enter_mount_namespace()
    assert LIBC.unshare(CLONE_NEWNET | CLONE_NEWUTS) == 0, "unshare() failed"
    run_program("ip", "link", "set", "lo", "up")
    run_program("ip", "address", "add", IPV6_ADDRESS, "dev", "lo", "nodad")
    with start_cluster(mounts=0, metadata_servers=1, block_servers=1, size="64M") as cluster:
        for name, text in {"hosts": "", "nsswitch.conf": "hosts: files\n",
                           "host.conf": "multi on\n"}.items():
            (cluster.directory / name).write_text(text)
            run_program("mount", "--bind", cluster.directory / name, f"/etc/{name}")
        address = cluster.get_address("block-0")
        port = int(address.rpartition(":")[2])
        for hosts, machine_name, server_name, expected_addresses in SCENARIOS:
            cluster.kill("block-0", signal_number=signal.SIGTERM)
            (cluster.directory / "hosts").write_text(hosts)
            socket.sethostname(machine_name)
            cluster.start_process("block-0", cluster.write_config_variant(
                "named.toml", {address: f"{server_name}:{port}"}))
            wait_until(lambda: is_listening(server_name, port), "block-0 listened")
            addresses = {host for host in (IPV4_ADDRESS, IPV6_ADDRESS) if is_listening(host, port)}
            print(f"{server_name} on {machine_name}: {addresses}, expected {expected_addresses}")
            assert_correct(addresses == expected_addresses)


if __name__ == "__main__":
    run_and_exit(run_case)
