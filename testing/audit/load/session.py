"""A session that reconnects for as long as the run lasts, and checks the feeds that it subscribes to."""

import asyncio
import contextlib
import time

from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import CloseReason, Feed, LoginReply, LoginStatus, SubscriptionStatus, Template
from audit.context import Context
from audit.history import StreamId

_HEARTBEAT_INTERVAL_S = 2


class Session:
    """Subclasses add requests or reads through the handle_ methods."""

    def __init__(self, context: Context, account_id: int, slot: int, streams: list[StreamId]) -> None:
        self.context = context
        self.history = context.history
        self.account_id = account_id
        self.generator = context.create_generator(f"session/{account_id}/{slot}")
        self.tick_interval_s = 0.5
        # The mean time after which the client drops its own connection; None keeps it.
        self.mean_lifetime_s: float | None = None
        self.max_reconnect_delay_s = 0.3
        self.cancel_on_disconnect = False
        self._slot = slot
        self._secret = context.deployment.derive_api_secret(account_id)
        # The next sequence of each stream; 0 after a gap whose end the next event names.
        self.next_sequences = dict.fromkeys(streams, 1)

    def handle_login(self, connection: Connection, reply: LoginReply) -> None:
        """Is called after each accepted login."""

    def handle_tick(self, connection: Connection) -> None:
        """Is called about every tick_interval_s while the session is logged in."""

    def handle_message(self, message: bytes) -> None:
        """Receives the messages that are not about feeds or the connection."""

    def handle_disconnect(self) -> None:
        """Is called after each connection attempt."""

    async def run_session(self) -> None:
        gateway_index = self.account_id + self._slot
        while True:
            delay_s = 0.0
            try:
                with contextlib.closing(
                    await self.context.open_connection(gateway_index % len(self.context.deployment.gateways))
                ) as connection:
                    await self._serve_connection(connection)
            except OSError:
                delay_s = self.generator.uniform(0, self.max_reconnect_delay_s)
            # The end of a connection answers its requests, so the reconnect delay must not count as their wait.
            self.handle_disconnect()
            await asyncio.sleep(delay_s)
            gateway_index += self.generator.randrange(len(self.context.deployment.gateways))

    async def _serve_connection(self, connection: Connection) -> None:
        reply = await connection.log_in(self.account_id, self._secret, self._slot, self.cancel_on_disconnect)
        if reply.status != LoginStatus.ACCEPTED:
            self.history.check_equal("P2", f"login of key={self.account_id}", reply.status, LoginStatus.UNAVAILABLE)
            raise ConnectionError("the login was refused")
        self.history.counters["logins"] += 1
        for (feed, key), sequence in self.next_sequences.items():
            connection.send_message(protocol.encode_subscribe(feed, key if feed == Feed.MARKET else 0, sequence))
        self.handle_login(connection, reply)
        ticker = asyncio.create_task(self._run_ticks(connection))
        try:
            while (message := await connection.receive_message())[1] != Template.DRAINING:
                self._dispatch_message(message)
        finally:
            if not ticker.cancel():
                ticker.result()

    async def _run_ticks(self, connection: Connection) -> None:
        heartbeat_s = time.monotonic()
        while not self.mean_lifetime_s or self.generator.random() > self.tick_interval_s / self.mean_lifetime_s:
            await asyncio.sleep(self.generator.uniform(0, 2 * self.tick_interval_s))
            self.handle_tick(connection)
            if time.monotonic() > heartbeat_s + _HEARTBEAT_INTERVAL_S:
                heartbeat_s = time.monotonic()
                connection.send_message(protocol.HEARTBEAT)
        connection.close()

    def _dispatch_message(self, message: bytes) -> None:
        template = message[1]
        if Template.BOOK_EVENT <= template <= Template.FUNDING_EVENT:
            self._record_event((Feed.MARKET, message[12] | message[13] << 8), message)
        elif Template.ORDER_EVENT <= template <= Template.BALANCE_EVENT:
            self._record_event((Feed.ACCOUNT, self.account_id), message)
        elif template == Template.SUBSCRIPTION_REPLY:
            self._handle_subscription_reply(message)
        elif template == Template.CLOSING:
            reason, text = protocol.decode_closing(message)
            if reason not in (CloseReason.SESSION_LOST, CloseReason.IDLE_TIMEOUT):
                self.history.report_violation("protocol", f"account={self.account_id} closed: {reason.name} {text}")
        else:
            self.handle_message(message)

    def _handle_subscription_reply(self, message: bytes) -> None:
        market_id, status, next_sequence = protocol.decode_subscription_reply(message)
        stream = (Feed.MARKET, market_id) if market_id else (Feed.ACCOUNT, self.account_id)
        expected = self.next_sequences[stream]
        if status == SubscriptionStatus.REJECTED:
            raise ConnectionError("the subscription is over the rate limit")
        if status == SubscriptionStatus.GAP:
            self.history.counters["gaps"] += 1
            if 0 < next_sequence < expected:
                self.history.report_violation(
                    "P3", f"stream={stream} moved from sequence={expected} to {next_sequence}"
                )
            self.next_sequences[stream] = next_sequence
        elif expected and next_sequence:
            self.history.check_equal("P3", f"first sequence of stream={stream}", next_sequence, expected)

    def _record_event(self, stream: StreamId, event: bytes) -> None:
        sequence, expected = protocol.decode_first_int64(event), self.next_sequences[stream]
        if expected and sequence != expected:
            self.history.report_violation("P3", f"stream={stream} has sequence={sequence}, expected={expected}")
        self.next_sequences[stream] = sequence + 1
        if (first := self.history.events[stream].setdefault(sequence, event)) != event:
            self.history.report_violation(
                "P3", f"stream={stream} sequence={sequence} is {first.hex()} and {event.hex()}"
            )
