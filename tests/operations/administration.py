"""The steps of an administrator that several operations share."""

import json
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from harness import Argument, Cluster, expect_failure


def expect_refusal(cluster: Cluster, *arguments: Argument, message: str) -> None:
    """Asserts that the command fails on `cluster`, and that its error contains `message`."""
    expect_failure(*arguments, "--config", cluster.config_path, message=message)


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(key)} = {format_toml_value(element)}"
                               for key, element in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


@contextmanager
def edit_config(cluster: Cluster) -> Iterator[dict[str, Any]]:
    """Yields the parsed configuration, and then replaces the file with it."""
    config = cluster.load_config()
    yield config
    temporary_path = cluster.config_path.with_suffix(".new")
    temporary_path.write_text("".join(f"{key} = {format_toml_value(value)}\n"
                                      for key, value in config.items()))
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
