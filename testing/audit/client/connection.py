"""One TLS connection to a gateway."""

import asyncio
import contextlib
import ssl
import struct
import time
from collections import deque

from audit.client import protocol
from audit.client.protocol import CloseReason, Feed, LoginReply, LoginStatus, Result, Template

# Above the gateway's heartbeat interval of 5 s.
SILENCE_TIMEOUT_S = 7.0


class SessionLostError(ConnectionError):
    """The gateway ended a login with SESSION_LOST, after which a client reconnects."""


class Connection:
    """Every loss of the connection, silence included, raises OSError."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._buffer = b""
        self._messages: deque[bytes] = deque()
        self._read_id = 0
        self.challenge = b""
        self.next_sequence = 1

    @classmethod
    async def open_gateway(cls, port: int, tls: ssl.SSLContext) -> "Connection":
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            connection = cls(*await asyncio.open_connection("127.0.0.1", port, ssl=tls))
        try:
            connection.challenge = (await connection.receive_reply(Template.HELLO))[6:38]
        except BaseException:
            connection.close()
            raise
        return connection

    def is_closed(self) -> bool:
        return self._writer.is_closing()

    def send_bytes(self, data: bytes) -> None:
        if not self.is_closed():
            self._writer.write(data)

    def send_message(self, message: bytes) -> None:
        self.send_bytes(protocol.encode_frame(message))

    async def receive_message(self, timeout_s: float = SILENCE_TIMEOUT_S) -> bytes:
        while not self._messages:
            async with asyncio.timeout(timeout_s):
                data = await self._reader.read(1 << 18)
            if not data:
                raise ConnectionError("the gateway closed the connection")
            self._split_frames(self._buffer + data)
        return self._messages.popleft()

    def _split_frames(self, data: bytes) -> None:
        offset = 0
        while offset + 4 <= len(data):
            end = offset + 4 + struct.unpack_from("<I", data, offset)[0]
            if end > len(data):
                break
            self._messages.append(data[offset + 4 : end])
            offset = end
        self._buffer = data[offset:]

    async def receive_reply(self, *templates: Template) -> bytes:
        """Skips messages until one has one of the templates."""
        while (message := await self.receive_message())[1] not in templates:
            pass
        return message

    async def log_in(self, key_id: int, secret: str, slot: int, cancel_on_disconnect: bool = False) -> LoginReply:
        number = time.time_ns() // 1000
        self.send_message(protocol.encode_login(key_id, secret, slot, number, self.challenge, cancel_on_disconnect))
        message = await self.receive_reply(Template.LOGIN_REPLY, Template.CLOSING)
        if message[1] == Template.CLOSING:
            reason, text = protocol.decode_closing(message)
            error_type = SessionLostError if reason == CloseReason.SESSION_LOST else ConnectionError
            raise error_type(f"the gateway closed the login of key={key_id} with reason={reason.name}: {text}")
        reply = protocol.decode_login_reply(message)
        if reply.status == LoginStatus.ACCEPTED:
            self.next_sequence = reply.last_sequence + 1
        return reply

    async def execute_command(self, command: bytes, expires_at_ms: int = 0) -> Result:
        """Sends a command, again after each refusal, until it has a result. Nothing else may be in flight."""
        while True:
            sequence = self.next_sequence
            self.next_sequence += 1
            self.send_message(protocol.encode_requests(sequence, sequence - 1, [command], expires_at_ms))
            message = await self.receive_reply(Template.RESULT, Template.REFUSED)
            if message[1] == Template.RESULT:
                return protocol.decode_result(message)
            await asyncio.sleep(0.1)

    async def read_query(self, query: bytes) -> tuple[int, bytes]:
        """Sends a query, again after each refusal, and returns the position and the reply."""
        while True:
            self._read_id += 1
            self.send_message(protocol.encode_read(self._read_id, query))
            message = await self.receive_reply(Template.READ_REPLY, Template.READ_REFUSED)
            if message[1] == Template.READ_REPLY:
                return protocol.decode_read_reply(message)
            await asyncio.sleep(0.1)

    async def subscribe_to_feed(self, feed: Feed) -> int:
        """Subscribes to the live events of a feed that has no market, and returns the status."""
        self.send_message(protocol.encode_subscribe(feed, 0, 0))
        return protocol.decode_subscription_reply(await self.receive_reply(Template.SUBSCRIPTION_REPLY))[1]

    async def wait_for_close(self) -> CloseReason | None:
        """Returns the reason, or None if the connection ended without a Closing frame."""
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            while (message := await self.receive_message(timeout_s=3600))[1] != Template.CLOSING:
                pass
            return protocol.decode_closing(message)[0]
        return None

    def close(self) -> None:
        self._writer.transport.abort()
