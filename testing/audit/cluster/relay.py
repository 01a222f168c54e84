"""TCP relays between servers, in a process of their own so that the clients' work does not delay heartbeats."""

import contextlib
import multiprocessing
import random
import select
import socket
import time
from collections import deque
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

# The name of the connecting server, and the port that it connects to.
Route = tuple[str, int]
# A route, and whether the data flows toward the port.
Direction = tuple[Route, bool]

_CAP_INTERVAL_S = 0.005
_DELAY_INTERVAL_S = 0.001
_MAX_DELAYED_CHUNK_COUNT = 1024


@dataclass
class _Cap:
    """A rate limit that several directions share. They are not read until what they last sent has had its time."""

    directions: set[Direction]
    bytes_per_second: int
    busy_until_s: float = 0


@dataclass
class _Stream:
    source: socket.socket
    destination: socket.socket
    direction: Direction
    unsent: bytes = b""
    # The due time and the data of each chunk. Empty data is the end of the stream.
    delayed_chunks: deque[tuple[float, bytes]] = field(default_factory=deque)


class _RelayLoop:
    """A blocked direction is not read, so its data and its close arrive after the partition, as with TCP."""

    def __init__(self, pipe: Connection) -> None:
        self._pipe = pipe
        self._poller = select.epoll()
        self._listeners: dict[int, tuple[socket.socket, Route]] = {}
        self._streams: dict[int, _Stream] = {}
        self._blocked: set[Direction] = set()
        self._caps: dict[str, _Cap] = {}
        self._delays_s: dict[Direction, float] = {}

    def run_loop(self) -> None:
        self._poller.register(self._pipe, select.EPOLLIN)
        while True:
            for cap in self._caps.values():
                self._forward_capped_data(cap)
            for delayed_stream in (
                [stream for stream in self._streams.values() if stream.delayed_chunks] if self._delays_s else []
            ):
                self._forward_data(delayed_stream)
            timeout_s = _DELAY_INTERVAL_S if self._delays_s else _CAP_INTERVAL_S if self._caps else None
            for descriptor, events in self._poller.poll(timeout_s):
                if descriptor == self._pipe.fileno():
                    self._handle_command()
                elif descriptor in self._listeners:
                    self._accept_connection(*self._listeners[descriptor])
                elif stream := self._streams.get(descriptor):
                    self._forward_data(stream)
                    if events & select.EPOLLOUT and descriptor in self._streams:
                        self._forward_data(self._streams[stream.destination.fileno()])

    def _handle_command(self) -> None:
        match self._pipe.recv():
            case ("listen", routes):
                self._pipe.send([self._open_listener(route) for route in routes])
            case ("delay", delays_s):
                self._delays_s |= delays_s
                self._pipe.send(None)
            case ("cap", name, directions, bytes_per_second):
                self._caps.pop(name, None)
                if bytes_per_second:
                    self._caps[name] = _Cap(directions, bytes_per_second)
                for stream in list(self._streams.values()):
                    self._forward_data(stream)
                self._pipe.send(None)
            case ("block", blocked, should_reset):
                healed, self._blocked = self._blocked - blocked, blocked
                for stream in list(self._streams.values()):
                    if stream.direction in healed and stream.source.fileno() >= 0:
                        (self._close_stream if should_reset else self._forward_data)(stream)
                self._pipe.send(None)

    def _open_listener(self, route: Route) -> int:
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setblocking(False)
        self._listeners[listener.fileno()] = listener, route
        self._poller.register(listener, select.EPOLLIN)
        return int(listener.getsockname()[1])

    def _accept_connection(self, listener: socket.socket, route: Route) -> None:
        try:
            client = listener.accept()[0]
        except BlockingIOError:
            # The event was for a stream that has closed since the poll, and whose descriptor this listener reuses.
            return
        try:
            server = socket.create_connection(("127.0.0.1", route[1]), timeout=0.05)
        except OSError:
            client.close()
            return
        for source, destination in ((client, server), (server, client)):
            source.setblocking(False)
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._streams[source.fileno()] = _Stream(source, destination, (route, source is client))
            self._poller.register(source, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)

    def _forward_data(self, stream: _Stream) -> None:
        if not any(stream.direction in cap.directions for cap in self._caps.values()):
            self._copy_data(stream)

    def _forward_capped_data(self, cap: _Cap) -> None:
        streams = [stream for stream in self._streams.values() if stream.direction in cap.directions]
        now_s = time.monotonic()
        for stream in random.sample(streams, len(streams)):
            if cap.busy_until_s < now_s + _CAP_INTERVAL_S:
                cap.busy_until_s = max(cap.busy_until_s, now_s) + self._copy_data(stream) / cap.bytes_per_second

    def _copy_data(self, stream: _Stream) -> int:
        """Returns the number of bytes sent."""
        byte_count = 0
        if stream.direction in self._blocked or stream.source.fileno() < 0:
            return byte_count
        try:
            while True:
                stream.unsent = stream.unsent or self._receive_chunk(stream)
                if not stream.unsent:
                    break
                sent_count = stream.destination.send(stream.unsent)
                stream.unsent, byte_count = stream.unsent[sent_count:], byte_count + sent_count
        except BlockingIOError:
            return byte_count
        except OSError:
            pass
        self._close_stream(stream)
        return byte_count

    def _receive_chunk(self, stream: _Stream) -> bytes:
        """Raises BlockingIOError unless a chunk has arrived and its delay has passed."""
        delay_s, chunks = self._delays_s.get(stream.direction), stream.delayed_chunks
        if not delay_s:
            return stream.source.recv(1 << 16)
        with contextlib.suppress(BlockingIOError):
            while len(chunks) < _MAX_DELAYED_CHUNK_COUNT and (not chunks or chunks[-1][1]):
                chunks.append((time.monotonic() + delay_s, stream.source.recv(1 << 16)))
        if not chunks or chunks[0][0] > time.monotonic():
            raise BlockingIOError
        return chunks.popleft()[1]

    def _close_stream(self, stream: _Stream) -> None:
        for endpoint in (stream.source, stream.destination):
            del self._streams[endpoint.fileno()]
            endpoint.close()


def _run_relay(pipe: Connection) -> None:
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        _RelayLoop(pipe).run_loop()


class Relay:
    def __init__(self) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        self._process = context.Process(target=_run_relay, args=(child_pipe,))
        self._process.start()
        child_pipe.close()

    def open_listeners(self, source: str, ports: list[int]) -> dict[int, int]:
        """Returns the relay's port for each of the ports."""
        self._pipe.send(("listen", [(source, port) for port in ports]))
        return dict(zip(ports, self._pipe.recv(), strict=True))

    def set_blocked(self, blocked: set[Direction], should_reset: bool) -> None:
        """With should_reset, connections that become unblocked are closed and lose their data in flight."""
        self._pipe.send(("block", blocked, should_reset))
        self._pipe.recv()

    def add_delays(self, directions: set[Direction], delay_s: float) -> None:
        self._pipe.send(("delay", dict.fromkeys(directions, delay_s)))
        self._pipe.recv()

    def set_cap(self, name: str, directions: set[Direction], bytes_per_second: int) -> None:
        self._pipe.send(("cap", name, directions, bytes_per_second))
        self._pipe.recv()

    def close(self) -> None:
        self._pipe.close()
        self._process.join()
