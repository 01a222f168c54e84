"""A session that trades and withdraws in an open loop, and checks the outcome of each request."""

import time
from collections import deque

from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import Code, Feed, LoginReply, Result, Template
from audit.context import Context
from audit.history import Request
from audit.load.population import MARKET_IDS, PRICE_TICKS
from audit.load.session import Session

_MAX_FRAME_COMMANDS = 5
_MAX_UNCONFIRMED = 4000
_MAX_OPEN_ORDERS = 30
# This many answered requests stay unconfirmed and are resent after each login, which must not execute them again.
_CONFIRMATION_LAG = 8


class Trader(Session):
    def __init__(self, context: Context, account_id: int, requests_per_second: float) -> None:
        super().__init__(context, account_id, 0, [(Feed.ACCOUNT, account_id)])
        self.tick_interval_s = (1 + _MAX_FRAME_COMMANDS) / 2 / requests_per_second
        self.mean_lifetime_s = 4 if account_id % 2 else None
        self.is_sending = True
        self.withdrawn_total = 0
        self.closed_order_id = 0
        self._open_order_ids: list[int] = []
        self._confirmed_sequence = 0
        self._executed_sequence = 0
        self._unconfirmed: deque[Request] = deque()
        # The requests without a final outcome on the present connection, in order.
        self._in_flight: dict[int, Request] = {}

    def is_settled(self) -> bool:
        return all(request.is_final for request in self._unconfirmed)

    def handle_login(self, connection: Connection, reply: LoginReply) -> None:
        if reply.last_sequence < self._executed_sequence:
            self.history.report_violation(
                "P2", f"account={self.account_id} lastSequence={reply.last_sequence} < {self._executed_sequence}"
            )
        for request in self._unconfirmed:
            # Above lastSequence, a refused request would be handled as a new one.
            if not request.is_refused or request.sequence <= reply.last_sequence:
                self.history.counters["resends"] += 1
                self._send_requests(connection, [request])

    def handle_disconnect(self) -> None:
        for request in self._in_flight.values():
            request.notified_s = request.notified_s or time.monotonic()
        self._in_flight.clear()

    def handle_tick(self, connection: Connection) -> None:
        self._confirm_outcomes()
        if not self.is_sending or len(self._unconfirmed) > _MAX_UNCONFIRMED:
            return
        first_sequence, now_s = self._confirmed_sequence + len(self._unconfirmed) + 1, time.monotonic()
        requests = [
            Request(self.account_id, first_sequence + index, self._draw_command(), now_s, self.history.known_position)
            for index in range(self.generator.randint(1, _MAX_FRAME_COMMANDS))
        ]
        self._unconfirmed += requests
        self.history.requests += requests
        self._send_requests(connection, requests)

    def _confirm_outcomes(self) -> None:
        while len(self._unconfirmed) > _CONFIRMATION_LAG:
            oldest = self._unconfirmed[0]
            if not oldest.is_final or oldest.sequence in self._in_flight:
                return
            self._confirmed_sequence = self._unconfirmed.popleft().sequence

    def _send_requests(self, connection: Connection, requests: list[Request]) -> None:
        self._in_flight.update((request.sequence, request) for request in requests)
        commands = (request.command for request in requests)
        connection.send_message(protocol.encode_requests(requests[0].sequence, self._confirmed_sequence, commands))

    def _draw_command(self) -> bytes:
        generator, order_ids = self.generator, self._open_order_ids
        draw, lots = generator.random(), generator.randint(1, 50)
        if draw < 0.04:
            return protocol.encode_withdraw(generator.randint(1, 10**6))
        if order_ids and (draw < 0.3 or len(order_ids) > _MAX_OPEN_ORDERS):
            return protocol.encode_cancel(order_ids.pop(generator.randrange(len(order_ids))))
        if order_ids and draw < 0.45:
            return protocol.encode_amend(generator.choice(order_ids), PRICE_TICKS + generator.randint(-9, 9), lots)
        side = generator.choice((protocol.BUY, protocol.SELL))
        price_ticks = PRICE_TICKS + generator.randint(-4, 20) * (1 if side == protocol.SELL else -1)
        time_in_force = protocol.IOC if draw > 0.9 else protocol.GTC
        return protocol.encode_place(generator.choice(MARKET_IDS), side, time_in_force, price_ticks, lots)

    def handle_message(self, message: bytes) -> None:
        if message[1] == Template.RESULT:
            self._handle_result(protocol.decode_result(message))
        elif message[1] == Template.REFUSED:
            for sequence in protocol.decode_sequence_range(message):
                if request := self._take_request(sequence):
                    request.is_refused = True
                    if request.executed_result:
                        self.history.report_violation("P10", f"refused after execution: {request.describe_request()}")
        elif message[1] == Template.OUTCOME_UNKNOWN:
            for sequence in protocol.decode_sequence_range(message):
                if request := self._in_flight.get(sequence):
                    self.history.counters["unknown"] += 1
                    request.notified_s = request.notified_s or time.monotonic()

    def _take_request(self, sequence: int) -> Request | None:
        request = self._in_flight.pop(sequence, None)
        if request:
            request.notified_s = request.notified_s or time.monotonic()
        else:
            self.history.report_violation("P2", f"account={self.account_id} sequence={sequence} has a second outcome")
        return request

    def _handle_result(self, result: Result) -> None:
        oldest_sequence = next(iter(self._in_flight), result.sequence)
        if oldest_sequence < result.sequence:
            self.history.report_violation(
                "P10", f"account={self.account_id} sequence={oldest_sequence} has no outcome before {result.sequence}"
            )
        if not (request := self._take_request(result.sequence)):
            return
        if request.result:
            self.history.check_equal("P2", f"result of a resend of account={self.account_id}", result, request.result)
            return
        request.result, request.result_s = result, time.monotonic()
        if result.code == Code.NOT_EXECUTED:
            return
        if request.is_refused:
            self.history.report_violation("P10", f"executed after a refusal: {request.describe_request()}")
        if result.code == Code.RESULT_DISCARDED or result.position <= request.known_position:
            self.history.report_violation(
                "P2", f"not after the known position={request.known_position}: {request.describe_request()}"
            )
        self._executed_sequence = result.sequence
        self.history.known_position = max(self.history.known_position, result.position)
        self.history.acknowledgment_times_s.append(request.result_s)
        if result.code == Code.OK:
            self._apply_result(request.command, result)

    def _apply_result(self, command: bytes, result: Result) -> None:
        if command[1] == Template.WITHDRAW:
            expected_total = self.withdrawn_total + protocol.decode_first_int64(command)
            self.history.check_equal(
                "P2", f"withdrawn total of account={self.account_id}", result.value, expected_total
            )
            self.withdrawn_total = result.value
        elif command[1] == Template.PLACE_ORDER and result.status == protocol.ORDER_OPEN:
            self._open_order_ids.append(result.order_id)
        elif command[1] == Template.CANCEL_ORDER:
            self.closed_order_id = result.order_id
