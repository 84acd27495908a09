"""Synchronizes the machines of a benchmark, and gathers their results on one of them."""

import gzip
import json
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

PORT = 7497
COORDINATOR_NAME = "admin-0"
CONNECT_TIMEOUT_SECONDS = 60
# Lets the reply reach every machine before the common start.
START_DELAY_SECONDS = 0.7

Result = dict[str, Any]
# By the name of the machine.
Results = dict[str, Result]


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def serve_connections(listener: socket.socket, handler: Callable[[socket.socket], None]) -> None:
    while True:
        start_thread(handler, listener.accept()[0])


def send_message(connection: socket.socket, message: Result) -> None:
    data = gzip.compress(json.dumps(message).encode(), 3)
    connection.sendall(len(data).to_bytes(8) + data)


def receive_message(connection: socket.socket) -> Any:
    with connection.makefile("rb") as file:
        data = file.read(int.from_bytes(file.read(8)))
    if not data:
        raise ConnectionError("the connection ended before a message")
    return json.loads(gzip.decompress(data))


class Barrier:
    """Carries only times and results. It does not authenticate, so it needs a trusted network."""

    def __init__(self, name: str, coordinator_host: str, machine_count: int) -> None:
        self.name = name
        self.address = (coordinator_host, PORT)
        self.machine_count = machine_count
        self.arrivals: dict[str, dict[str, tuple[socket.socket, Result]]] = {}
        if name == COORDINATOR_NAME:
            start_thread(serve_connections, socket.create_server(self.address, backlog=1024),
                         self.receive_arrival)

    def receive_arrival(self, connection: socket.socket) -> None:
        message = receive_message(connection)
        arrivals = self.arrivals.setdefault(message["label"], {})
        arrivals[message["name"]] = (connection, message["result"])

    def call_coordinator(self, message: Result, timeout: float) -> Any:
        """The coordinator can start late, and that of an earlier run can still be listening."""
        deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(ConnectionError), socket.create_connection(
                    self.address, timeout + 2 * CONNECT_TIMEOUT_SECONDS) as connection:
                send_message(connection, message)
                return receive_message(connection)
            time.sleep(0.2)
        raise TimeoutError(f"no reply from the coordinator at address={self.address}")

    def wait_for_all(self, label: str, result: Result, timeout: float) -> tuple[Result, Results]:
        """Returns the coordinator's `packages` with a common `start_time`, and all results.

        Only the coordinator gets the results. No later call waits for a machine that misses
        the `timeout`.
        """
        if self.name != COORDINATOR_NAME:
            return self.call_coordinator(
                {"label": label, "name": self.name, "result": result}, timeout), {}
        arrivals = self.arrivals.setdefault(label, {})
        deadline = time.monotonic() + timeout
        while len(arrivals) < self.machine_count - 1 and time.monotonic() < deadline:
            time.sleep(0.02)
        arrivals = dict(arrivals)
        self.machine_count = len(arrivals) + 1
        reply = {"start_time": time.time() + START_DELAY_SECONDS,
                 "packages": result.get("packages")}
        for connection, _ in arrivals.values():
            with connection, suppress(OSError):
                send_message(connection, reply)
        return reply, {name: entry[1] for name, entry in arrivals.items()} | {self.name: result}
