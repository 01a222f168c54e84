"""A maker whose quotes trade, fire its protection, and end with its connection, beside an order of another session."""

import asyncio
import struct

from audit.checks.archive import read_events
from audit.client import protocol
from audit.client.protocol import Code, Result, Template
from audit.context import Context
from audit.history import Request
from audit.load.population import MARKET_IDS, PRICE_TICKS, PROTECTED_ACCOUNT
from audit.load.trader import Trader

# The cash units of one lot at one tick.
_UNIT = 10
_MAX_NOTIONAL = 20 * PRICE_TICKS * _UNIT
# The window outlasts the run, and the freeze lasts until a reset.
_PROTECTION = protocol.encode_quote_protection(window_ms=86_400_000, max_notional=_MAX_NOTIONAL)
_GROUP_QUERY = protocol.encode_message(77, bytes(1), version=4)
_DISCONNECT_REASON, _PROTECTION_REASON = 12, 20


class ProtectedQuoter(Trader):
    """It resets the protection only while that is known to be frozen, so the fills alone determine each window."""

    def __init__(self, context: Context, requests_per_second: float) -> None:
        super().__init__(context, PROTECTED_ACCOUNT, requests_per_second)
        self.cancel_on_disconnect = True
        self.mean_lifetime_s = 4
        # Half of the absences exceed the grace period.
        self.max_reconnect_delay_s = 1.5
        self._other_order_id = 0
        self._needs_reset = False
        self._reset_count = 0

    async def prepare_account(self) -> None:
        order = protocol.encode_place(MARKET_IDS[0], protocol.BUY, protocol.GTC, PRICE_TICKS - 200, 1)
        async with self.context.open_session(self.account_id, slot=3) as connection:
            while not self._other_order_id:
                self._other_order_id = (await connection.execute_command(order)).order_id
        async with self.context.open_session(self.account_id, slot=0) as connection:
            for command in (protocol.SET_SESSION_SCOPE, _PROTECTION):
                while (await connection.execute_command(command)).code != Code.OK:
                    pass
            self._confirmed_sequence = connection.next_sequence - 1

    def _draw_command(self) -> bytes:
        if self._needs_reset:
            self._needs_reset = False
            return protocol.RESET_QUOTE_PROTECTION
        first = self.generator.randint(0, 4)
        sides = (
            {
                PRICE_TICKS + direction * distance: self.generator.randint(1, 5)
                for distance in range(first + 1, first + 4)
            }
            for direction in (-1, 1)
        )
        return protocol.encode_mass_quote(self.generator.choice(MARKET_IDS), sides)

    def _handle_result(self, result: Result) -> None:
        super()._handle_result(result)
        if result.code == Code.QUOTES_FROZEN and result.sequence == self._executed_sequence:
            later_requests = (request for request in self._unconfirmed if request.sequence > result.sequence)
            self._needs_reset = not any(map(_is_reset, later_requests))

    def _apply_result(self, command: bytes, result: Result) -> None:
        self._reset_count += command[1] == Template.RESET_QUOTE_PROTECTION

    async def check_history(self) -> None:
        """Call it after the last disconnect. P2: only the session's orders end, and protection misses no fill."""
        async with self.context.open_session(self.account_id, slot=2) as connection:
            while True:
                events = await read_events(self.context, connection)
                open_order_ids, firing_count, notional = self._replay_events(events)
                if not open_order_ids - {self._other_order_id}:
                    break
                await asyncio.sleep(0.2)
            reply = (await connection.read_query(_GROUP_QUERY))[1]
        self.history.check_equal("P2", "open orders after the disconnect", open_order_ids, {self._other_order_id})
        expected = notional, firing_count - self._reset_count
        self.history.check_equal(
            "P2", "notional and freeze of the quotes", struct.unpack_from("<q8xB", reply, 36), expected
        )
        reasons = [event[18] for event in events if event[1] == Template.ORDER_EVENT]
        self.history.counters.update(
            protection_firings=firing_count,
            protection_cancels=reasons.count(_PROTECTION_REASON),
            session_cancels=reasons.count(_DISCONNECT_REASON),
        )

    def _replay_events(self, events: list[bytes]) -> tuple[set[int], int, int]:
        """Returns the open order ids, the expected firing count of the protection, and its window's notional."""
        open_order_ids: set[int] = set()
        invalidated_order_ids: set[int] = set()
        firing_count = notional = 0
        for event in events:
            if event[1] == Template.ORDER_EVENT:
                status, order_id = struct.unpack_from("<Bxq", event, 17)
                (open_order_ids.add if status == protocol.ORDER_OPEN else open_order_ids.discard)(order_id)
            elif event[1] == Template.FILL_EVENT:
                order_id, price_ticks, lots = struct.unpack_from("<3q", event, 28)
                if order_id in invalidated_order_ids:
                    self.history.report_violation("P2", f"order={order_id} traded after its protection fired")
                notional += price_ticks * lots * _UNIT
                if notional >= _MAX_NOTIONAL:
                    firing_count, notional = firing_count + 1, 0
                    invalidated_order_ids |= open_order_ids
        return open_order_ids, firing_count, notional


def _is_reset(request: Request) -> bool:
    return request.command[1] == Template.RESET_QUOTE_PROTECTION
