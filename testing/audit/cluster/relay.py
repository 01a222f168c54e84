"""TCP relays between servers, in a process of their own so that the clients' work does not delay heartbeats."""

import contextlib
import multiprocessing
import select
import socket
from dataclasses import dataclass
from multiprocessing.connection import Connection

# The name of the connecting server, and the port that it connects to.
Route = tuple[str, int]
# A route, and whether the data flows toward the port.
Direction = tuple[Route, bool]


@dataclass
class _Stream:
    source: socket.socket
    destination: socket.socket
    direction: Direction
    unsent: bytes = b""


class _RelayLoop:
    """A blocked direction is not read, so its data and its close arrive after the partition, as with TCP."""

    def __init__(self, pipe: Connection) -> None:
        self._pipe = pipe
        self._poller = select.epoll()
        self._listeners: dict[int, tuple[socket.socket, Route]] = {}
        self._streams: dict[int, _Stream] = {}
        self._blocked: set[Direction] = set()

    def run_loop(self) -> None:
        self._poller.register(self._pipe, select.EPOLLIN)
        while True:
            for descriptor, events in self._poller.poll():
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
        if stream.direction in self._blocked:
            return
        try:
            while True:
                stream.unsent = stream.unsent or stream.source.recv(1 << 16)
                if not stream.unsent:
                    break
                stream.unsent = stream.unsent[stream.destination.send(stream.unsent) :]
        except BlockingIOError:
            return
        except OSError:
            pass
        self._close_stream(stream)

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

    def close(self) -> None:
        self._pipe.close()
        self._process.join()
