"""A loopback TCP proxy that holds, delays or discards either direction of a connection."""

import asyncio
import dataclasses
import enum
import threading
import time

LOOPBACK_HOST = "127.0.0.1"
READ_SIZE = 1 << 20


class Direction(enum.Flag):
    REQUESTS = enum.auto()
    REPLIES = enum.auto()
    BOTH = REQUESTS | REPLIES


@dataclasses.dataclass(frozen=True)
class Policy:
    # Buffers the bytes and the end of the stream, even after the sender has closed.
    is_holding: bool = False
    # Discards the bytes and the end of the stream. A connection that has lost any is reset
    # when the policy ends, because TCP never delivers a stream with a gap.
    is_discarding: bool = False
    # Applies to the bytes that arrive under this policy, also if it ends before their delivery.
    delay_seconds: float = 0


FORWARD = Policy()
HOLD = Policy(is_holding=True)
BLACK_HOLE = Policy(is_discarding=True)


class Pipe:
    """One direction of one connection."""

    def __init__(self, reader, writer, policy):
        self._reader = reader
        self._writer = writer
        self._chunks = asyncio.Queue()
        self._is_released = asyncio.Event()
        self._has_gap = False
        self.buffered_byte_count = 0
        self.set_policy(policy)

    def set_policy(self, policy):
        self._policy = policy
        if policy.is_holding:
            self._is_released.clear()
        else:
            self._is_released.set()
        if self._has_gap and not policy.is_discarding:
            self._writer.transport.abort()
            self._chunks.put_nowait((0, b""))

    async def receive_chunks(self):
        while True:
            try:
                chunk = await self._reader.read(READ_SIZE)
            except OSError:
                chunk = b""
            if self._policy.is_discarding or self._has_gap:
                self._has_gap = True
            else:
                self.buffered_byte_count += len(chunk)
                self._chunks.put_nowait((time.monotonic() + self._policy.delay_seconds, chunk))
            if not chunk:
                return

    async def deliver_chunks(self):
        while True:
            delivery_time, chunk = await self._chunks.get()
            if delivery_time > time.monotonic():
                await asyncio.sleep(delivery_time - time.monotonic())
            await self._is_released.wait()
            await self._send_chunk(chunk)
            self.buffered_byte_count -= len(chunk)
            if not chunk:
                return

    async def _send_chunk(self, chunk):
        """Sends `chunk`, or the end of the stream if it is empty."""
        if self._writer.is_closing():
            return
        try:
            if chunk:
                self._writer.write(chunk)
                await self._writer.drain()
            else:
                self._writer.write_eof()
        except OSError:
            pass  # The receiver has closed, which the opposite pipe reports to the sender.


class ProxyLoop:
    """The thread that runs all proxies of a test."""

    def __init__(self):
        self._ready = threading.Event()
        self._servers = []
        self._thread = threading.Thread(target=asyncio.run, args=[self._serve()], daemon=True)
        self._thread.start()
        self._ready.wait()

    async def _serve(self):
        self._loop = asyncio.get_running_loop()
        self._stop_requested = asyncio.Event()
        self._ready.set()
        await self._stop_requested.wait()
        for server in self._servers:
            server.close()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def start_server(self, handle_connection):
        """Returns the address of a new listener on a free loopback port."""
        server = self.run_coroutine(
            asyncio.start_server(handle_connection, LOOPBACK_HOST, 0, limit=READ_SIZE,
                                 backlog=1024))
        self._servers.append(server)
        return f"{LOOPBACK_HOST}:{server.sockets[0].getsockname()[1]}"

    def close(self):
        self._loop.call_soon_threadsafe(self._stop_requested.set)
        self._thread.join()


class Proxy:
    """Forwards the connections to `address` to the loopback address `target_address`."""

    def __init__(self, loop, target_address):
        host, port = target_address.split(":")
        assert host == LOOPBACK_HOST, f"target_address={target_address} is not on loopback"
        self._loop = loop
        self.target_port = int(port)
        self._policies = {Direction.REQUESTS: FORWARD, Direction.REPLIES: FORWARD}
        # The event loop references tasks only weakly.
        self._pipes_by_task = {}
        self.address = loop.start_server(self._accept_connection)

    def set_policy(self, policy, directions=Direction.BOTH, include_open_connections=True):
        """Applies `policy` to future connections, and by default to the open ones."""
        async def apply_policy():
            for direction in directions:
                self._policies[direction] = policy
                for pipe in self._list_pipes(direction) if include_open_connections else []:
                    pipe.set_policy(policy)

        self._loop.run_coroutine(apply_policy())

    def count_buffered_request_bytes(self):
        async def sum_bytes():
            return sum(pipe.buffered_byte_count for pipe in self._list_pipes(Direction.REQUESTS))

        return self._loop.run_coroutine(sum_bytes())

    def _list_pipes(self, direction):
        return [pipes[direction] for pipes in self._pipes_by_task.values() if pipes]

    def _accept_connection(self, reader, writer):
        pipes = {}
        task = asyncio.create_task(self._forward_connection(reader, writer, pipes))
        self._pipes_by_task[task] = pipes
        task.add_done_callback(self._pipes_by_task.pop)

    async def _forward_connection(self, client_reader, client_writer, pipes):
        try:
            server_reader, server_writer = await asyncio.open_connection(
                LOOPBACK_HOST, self.target_port, limit=READ_SIZE)
        except OSError:
            client_writer.transport.abort()
            return
        for direction, reader, writer in [(Direction.REQUESTS, client_reader, server_writer),
                                          (Direction.REPLIES, server_reader, client_writer)]:
            pipes[direction] = Pipe(reader, writer, self._policies[direction])
        try:
            await asyncio.gather(*(pipe.receive_chunks() for pipe in pipes.values()),
                                 *(pipe.deliver_chunks() for pipe in pipes.values()))
        finally:
            client_writer.close()
            server_writer.close()


class ProxyGroup(list):
    """Proxies that receive the same policies, such as those from one mount to all replicas."""

    def set_policy(self, *arguments, **options):
        for proxy in self:
            proxy.set_policy(*arguments, **options)

    def count_buffered_request_bytes(self):
        return sum(proxy.count_buffered_request_bytes() for proxy in self)
