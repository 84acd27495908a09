"""Shows that the proxy injects the faults that the other tests rely on."""

import socket
import time

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD, LOOPBACK_HOST, Direction, Policy, Proxy, ProxyLoop


@pytest.fixture
def connection():
    """Yields a proxy and the two ends of an established connection through it."""
    loop = ProxyLoop()
    with socket.create_server((LOOPBACK_HOST, 0)) as listener:
        proxy = Proxy(loop, f"{LOOPBACK_HOST}:{listener.getsockname()[1]}")
        with (socket.create_connection(proxy.address.split(":"), TIMEOUT_SECONDS) as client,
              listener.accept()[0] as server):
            server.settimeout(TIMEOUT_SECONDS)
            client.sendall(b"first")
            assert server.recv(16) == b"first"
            yield proxy, client, server
    loop.close()


def assert_nothing_received(receiver):
    with pytest.raises(TimeoutError):
        receiver.settimeout(0.2)
        receiver.recv(16)
    receiver.settimeout(TIMEOUT_SECONDS)


def test_held_bytes_arrive_after_the_sender_has_closed(connection):
    proxy, client, server = connection
    proxy.set_policy(HOLD, Direction.REQUESTS)
    client.sendall(b"held")
    client.close()
    wait_until(lambda: proxy.count_buffered_request_bytes() == 4, "the bytes were held")
    proxy.set_policy(FORWARD, include_open_connections=False)
    assert_nothing_received(server)
    proxy.set_policy(FORWARD)
    assert [server.recv(16), server.recv(16)] == [b"held", b""]


def test_black_hole_affects_one_direction_and_ends_the_stream(connection):
    proxy, client, server = connection
    proxy.set_policy(BLACK_HOLE, Direction.REPLIES)
    server.sendall(b"lost")
    client.sendall(b"request")
    assert server.recv(16) == b"request"
    assert_nothing_received(client)
    proxy.set_policy(FORWARD)
    assert client.recv(16) == b""


def test_delay_postpones_delivery(connection):
    proxy, client, server = connection
    proxy.set_policy(Policy(delay_seconds=0.3))
    start_time = time.monotonic()
    client.sendall(b"late")
    assert server.recv(16) == b"late"
    assert time.monotonic() - start_time >= 0.3
