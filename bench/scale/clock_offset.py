#!/usr/bin/python3
"""Measures this machine's clock against another's, for `arenafs-history check`.

The reference machine runs `serve`. Twice the largest `bound_ns` is the clock uncertainty.
"""

import argparse
import socket
import time

PORT = 7499
SAMPLE_COUNT = 200


def serve_time(endpoint: socket.socket, host: str) -> None:
    endpoint.bind((host, PORT))
    while True:
        _, address = endpoint.recvfrom(1)
        endpoint.sendto(time.time_ns().to_bytes(8), address)


def measure_offset(endpoint: socket.socket, host: str) -> tuple[int, int]:
    """Returns the shortest round trip, and how far the reference was ahead in it."""
    endpoint.connect((host, PORT))
    endpoint.settimeout(2)
    samples = []
    for _ in range(SAMPLE_COUNT):
        start_ns = time.time_ns()
        endpoint.send(b"?")
        reference_ns = int.from_bytes(endpoint.recv(8))
        end_ns = time.time_ns()
        samples.append((end_ns - start_ns, reference_ns - (start_ns + end_ns) // 2))
    return min(samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("serve", "measure", "set"),
                        help="`set` steps this machine's clock to the reference")
    parser.add_argument("host", help="of the reference machine")
    arguments = parser.parse_args()
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        if arguments.command == "serve":
            serve_time(endpoint, arguments.host)
        round_trip_ns, offset_ns = measure_offset(endpoint, arguments.host)
    if arguments.command == "set":
        time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + offset_ns)
    print(f"offset_ns={offset_ns} bound_ns={abs(offset_ns) + round_trip_ns // 2}")


if __name__ == "__main__":
    main()
