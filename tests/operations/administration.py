"""The steps of an administrator that several operations share."""

import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import tomli_w

from harness import Argument, Cluster, expect_failure


def expect_refusal(cluster: Cluster, *arguments: Argument, message: str) -> None:
    """Asserts that the command fails on `cluster`, and that its error contains `message`."""
    expect_failure(*arguments, "--config", cluster.config_path, message=message)


@contextmanager
def edit_config(cluster: Cluster) -> Iterator[dict[str, Any]]:
    """Yields the parsed configuration, and then replaces the file with it."""
    config = cluster.load_config()
    yield config
    temporary_path = cluster.config_path.with_suffix(".new")
    temporary_path.write_text(tomli_w.dumps(config))
    temporary_path.replace(cluster.config_path)


def choose_address(cluster: Cluster, host_number: int) -> str:
    """Returns an address on the host 127.0.0.`host_number`, with a port of this cluster.

    `cluster up` has reserved the port, so no other test uses it on any loopback address.
    """
    port = int(cluster.load_config()["block_servers"][0]["address"].rpartition(":")[2])
    host = f"127.0.0.{host_number}"
    with socket.socket() as probe:
        assert probe.connect_ex((host, port)) != 0, f"{host}:{port} is in use"
    return f"{host}:{port}"


def make_replica_entry(cluster: Cluster, index: int) -> dict[str, str]:
    """Returns the configuration entry of a new replica, which has a host of its own."""
    name = f"metadata-{index}"
    return {"name": name, "address": choose_address(cluster, 10 + index), "directory": name}


def pop_server(servers: list[dict[str, Any]], name: str) -> dict[str, Any]:
    """Removes the entry `name` from `servers` and returns it."""
    return servers.pop([server["name"] for server in servers].index(name))
