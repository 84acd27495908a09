"""A block server has moved to another address, and the former one drops packets. The replicas keep
their configuration files, as documented, and the followers restart. When the leader dies, the two
followers elect no leader, although the block server runs and has announced its address (C1).

The second run has a program at the former address that accepts connections and never answers.
"""

import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def drop_connection_attempts(address: str, cleanups: ExitStack) -> None:
    """Listens at `address` with a full backlog, so that the kernel drops each further SYN."""
    host, port = address.split(":")
    cleanups.enter_context(socket.create_server((host, int(port)), backlog=0))
    for _ in range(3):
        client = cleanups.enter_context(socket.socket())
        client.setblocking(False)
        client.connect_ex((host, int(port)))


def accept_connections(address: str, cleanups: ExitStack) -> None:
    """Listens at `address`, and never answers."""
    host, port = address.split(":")
    cleanups.enter_context(socket.create_server((host, int(port)), backlog=1000))


def check_election(occupy_address: Callable[[str, ExitStack], None]) -> None:
    with start_cluster(mounts=0, size="64M", block_servers=1) as cluster, ExitStack() as cleanups:
        cluster.run_command("wait-healthy")
        former_address = cluster.get_address("block-0")
        replica_config_path = cluster.write_config_variant("replicas.toml", {})
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            config["block_servers"][0]["address"] = choose_address(cluster, 50)
        if not IS_CONTROL:
            occupy_address(former_address, cleanups)
        cluster.start_process("block-0")
        run_and_print(cluster, "wait-healthy", "--timeout", "10s")

        leader_name = cluster.get_leader()
        for name in sorted(set(cluster.get_names("metadata-")) - {leader_name}):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name, replica_config_path)
            time.sleep(3)
        cluster.kill(leader_name)
        deadline = time.monotonic() + 30
        while not (status := cluster.get_status())["leader"] and time.monotonic() < deadline:
            time.sleep(0.2)
        print([(server["name"], server["state"], server.get("problem"))
               for server in status["metadata_servers"] + status["block_servers"]])
        assert_correct(status["leader"])


def run_case() -> None:
    """--control refuses connections to the former address."""
    check_election(drop_connection_attempts)
    check_election(accept_connections)


if __name__ == "__main__":
    run_and_exit(run_case)
