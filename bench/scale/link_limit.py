#!/usr/bin/python3
"""Loads the network as `stream` does, with plain TCP and no placement. See docs/sizing.md.

Each connection alternately sends and receives one extent, independently of the others, so every
server runs at the rate of its own link. `machine.py traffic` measures that rate.
"""

import argparse
import socket
import threading
import time
from contextlib import suppress

PORT = 7498
EXTENT_SIZE = 16 << 20


def echo_extents(connection: socket.socket, is_initiator: bool) -> None:
    extent = bytearray(EXTENT_SIZE)
    with connection, suppress(ConnectionError):
        if is_initiator:
            connection.sendall(extent)
        while connection.recv_into(extent, EXTENT_SIZE, socket.MSG_WAITALL) == EXTENT_SIZE:
            connection.sendall(extent)


def start_echo(connection: socket.socket, is_initiator: bool) -> None:
    threading.Thread(target=echo_extents, args=(connection, is_initiator), daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_command = parser.add_subparsers(dest="command", required=True).add_parser
    add_command("serve").add_argument("host", help="the address to listen on")
    add_argument = add_command("load").add_argument
    add_argument("seconds", type=float)
    add_argument("hosts", nargs="+", help="one connection for each")
    arguments = parser.parse_args()
    if arguments.command == "serve":
        with socket.create_server((arguments.host, PORT)) as listener:
            while True:
                start_echo(listener.accept()[0], is_initiator=False)
    for host in arguments.hosts:
        start_echo(socket.create_connection((host, PORT)), is_initiator=True)
    time.sleep(arguments.seconds)


if __name__ == "__main__":
    main()
