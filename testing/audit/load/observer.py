"""A second session of a trader's account. It follows the feeds, and checks that reads are linearizable (P4)."""

from typing import NamedTuple

from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import Feed, Template
from audit.history import AccountRead, StreamId
from audit.load.population import MARKET_IDS
from audit.load.session import Session
from audit.load.trader import Trader

_MAX_PENDING_READS = 500


class _PendingRead(NamedTuple):
    """A query, and what clients had been told before it was sent."""

    query: bytes
    position: int
    withdrawn_total: int


class Observer(Session):
    def __init__(self, trader: Trader, market_id: int) -> None:
        streams: list[StreamId] = [(Feed.ACCOUNT, trader.account_id), (Feed.MARKET, market_id)]
        super().__init__(trader.context, trader.account_id, 1, streams)
        self.tick_interval_s = 0.04
        self.mean_lifetime_s = 6 if trader.account_id % 4 == 0 else None
        self._trader = trader
        self._read_id = 0
        self._pending: dict[int, _PendingRead] = {}

    def handle_disconnect(self) -> None:
        self._pending.clear()

    def handle_tick(self, connection: Connection) -> None:
        if len(self._pending) >= _MAX_PENDING_READS:
            return
        draw = self.generator.random()
        if draw < 0.25:
            query = protocol.encode_book_query(self.generator.choice(MARKET_IDS), b"")
        elif draw < 0.5 and self._trader.closed_order_id:
            query = protocol.encode_order_query(self._trader.closed_order_id)
        else:
            query = protocol.ACCOUNT_QUERY
        self._read_id += 1
        self._pending[self._read_id] = _PendingRead(query, self.history.known_position, self._trader.withdrawn_total)
        connection.send_message(protocol.encode_read(self._read_id, query))

    def handle_message(self, message: bytes) -> None:
        if message[1] not in (Template.READ_REPLY, Template.READ_REFUSED):
            return
        read = self._pending.pop(protocol.decode_first_int64(message), None)
        if read is None:
            self.history.report_violation("protocol", f"account={self.account_id} got a second answer to a read")
        elif message[1] == Template.READ_REPLY:
            self._check_reply(read, *protocol.decode_read_reply(message))

    def _check_reply(self, read: _PendingRead, position: int, reply: bytes) -> None:
        self.history.counters["reads"] += 1
        subject = f"query template={read.query[1]} of account={self.account_id} at position={position}"
        if reply[1] == Template.QUERY_ERROR or position < read.position:
            self.history.report_violation("P4", f"{subject} got template={reply[1]} after position={read.position}")
            return
        self.history.known_position = max(self.history.known_position, position)
        if read.query == protocol.ACCOUNT_QUERY:
            account = protocol.decode_account(reply)
            self.history.check_equal("guard", f"account in the reply to {subject}", account.account_id, self.account_id)
            self.history.account_reads.append(AccountRead(self.account_id, position, account.withdrawn_total))
            if account.withdrawn_total < read.withdrawn_total:
                self.history.report_violation("P4", f"{subject} lacks withdrawn_total={read.withdrawn_total}")
        elif read.query[1] == Template.ORDER_QUERY and protocol.decode_group(reply)[0]:
            self.history.report_violation("P4", f"{subject} returned a cancelled order")
