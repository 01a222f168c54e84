"""The messages of docs/protocol.md. A message is its bytes with the 4-byte header, without the frame length."""

import hmac
import struct
from collections.abc import Iterable
from enum import IntEnum, IntFlag
from typing import NamedTuple

from audit.client.ed25519 import sign_message


class Template(IntEnum):
    PLACE_ORDER = 1
    CANCEL_ORDER = 3
    AMEND_ORDER = 4
    WITHDRAW = 7
    MASS_QUOTE = 12
    RESET_QUOTE_PROTECTION = 14
    MASS_CANCEL_SPARING_STOPS = 16
    RESULT = 40
    BOOK_EVENT = 50
    TRADE_EVENT = 51
    FUNDING_EVENT = 53
    ORDER_EVENT = 60
    FILL_EVENT = 61
    BALANCE_EVENT = 62
    ORDER_QUERY = 72
    QUERY_ERROR = 80
    HELLO = 150
    LOGIN_REPLY = 151
    REFUSED = 152
    OUTCOME_UNKNOWN = 153
    READ_REPLY = 154
    READ_REFUSED = 155
    SUBSCRIPTION_REPLY = 156
    DRAINING = 157
    CLOSING = 158


class Code(IntEnum):
    OK = 0
    MALFORMED = 1
    NOT_PERMITTED = 2
    EXPIRED = 3
    NOT_EXECUTED = 4
    RESULT_DISCARDED = 5
    ORDER_NOT_OPEN = 20
    QUOTES_FROZEN = 27
    INVALID_AMOUNT = 40
    INSUFFICIENT_FUNDS = 41
    BAD_SIGNATURE = 60
    STALE_ADMIN_SEQUENCE = 61


class LoginStatus(IntEnum):
    ACCEPTED = 0
    UNKNOWN_KEY = 1
    STALE_CONNECTION = 2
    BAD_PROOF = 3
    UNAVAILABLE = 4
    WRONG_SLOT = 5
    UNSUPPORTED_VERSION = 6


class CloseReason(IntEnum):
    PROTOCOL_ERROR = 0
    SUPERSEDED = 1
    KEY_REVOKED = 2
    SLOW_READER = 3
    IDLE_TIMEOUT = 4
    LOGGED_OUT = 5
    SESSION_LOST = 6


class Feed(IntEnum):
    MARKET = 1
    ACCOUNT = 2
    FILLS = 3


class SubscriptionStatus(IntEnum):
    ACTIVE = 0
    GAP = 1
    REJECTED = 2


class Scope(IntFlag):
    READ = 1
    TRADE = 2
    WITHDRAW = 4
    ORACLE = 8
    ADMIN = 16
    RISK = 32
    MANAGE = 64


BUY, SELL = 0, 1
GTC, IOC = 0, 1
ORDER_OPEN = 1
BOOK_ADD = 0


class LoginReply(NamedTuple):
    status: int
    scopes: int
    account_id: int
    window_size: int
    connection_number: int
    last_sequence: int
    time_ms: int


class Result(NamedTuple):
    sequence: int
    position: int
    code: int
    status: int
    order_id: int
    filled_lots: int
    remaining_lots: int
    value: int


class Account(NamedTuple):
    account_id: int
    sequence: int
    cash: int
    deposited_total: int
    withdrawn_total: int
    # (lots, cost) by market id.
    positions: dict[int, tuple[int, int]]


class Exchange(NamedTuple):
    deposit_cursor: int
    deposited_total: int
    withdrawn_total: int
    insurance_cash: int
    fee_cash: int


def encode_message(template_id: int, block: bytes = b"", tail: bytes = b"", version: int = 1) -> bytes:
    schema_id = 3 if template_id >= 130 else 1
    return bytes((len(block), template_id, schema_id, version)) + block + tail


def encode_frame(message: bytes) -> bytes:
    return struct.pack("<I", len(message)) + message


def _prefix_length(data: bytes) -> bytes:
    return struct.pack("<H", len(data)) + data


def _encode_list(messages: Iterable[bytes]) -> bytes:
    return b"".join(map(_prefix_length, messages))


def encode_login(
    key_id: int, secret: str, slot: int, connection_number: int, challenge: bytes, cancel_on_disconnect: bool = False
) -> bytes:
    fields = struct.pack("<iHBq", key_id, slot, cancel_on_disconnect, connection_number)
    return encode_message(130, fields + hmac.digest(secret.encode(), challenge + fields, "sha256"))


def encode_requests(first_sequence: int, confirmed: int, commands: Iterable[bytes], expires_at_ms: int = 0) -> bytes:
    block = struct.pack("<qqq", first_sequence, confirmed, expires_at_ms)
    return encode_message(131, block, _prefix_length(_encode_list(commands)))


def encode_read(read_id: int, query: bytes) -> bytes:
    return encode_message(132, struct.pack("<q", read_id), _prefix_length(query))


def encode_subscribe(feed: Feed, market_id: int, from_sequence: int) -> bytes:
    return encode_message(133, struct.pack("<BHqHi", feed, market_id, from_sequence, 0, 0))


HEARTBEAT = encode_message(136, bytes(8))
ACCOUNT_QUERY = encode_message(70)
EXCHANGE_QUERY = encode_message(76)


def encode_place(market_id: int, side: int, time_in_force: int, price_ticks: int, lots: int) -> bytes:
    """The order has no client order id, which would hide a second execution as a duplicate."""
    return encode_message(1, struct.pack("<HBBBBqq", market_id, side, time_in_force, 0, 0, price_ticks, lots), b"\0")


def encode_cancel(order_id: int) -> bytes:
    return encode_message(3, struct.pack("<q", order_id), b"\0")


def encode_amend(order_id: int, price_ticks: int, lots: int) -> bytes:
    return encode_message(4, struct.pack("<qqq", order_id, price_ticks, lots), b"\0")


def encode_mass_quote(market_id: int, sides: Iterable[dict[int, int]]) -> bytes:
    """sides has the lots by price of the bids and of the asks, best price first. The group is 0."""
    tail = b"".join(
        struct.pack("<HH", 8, len(levels)) + b"".join(struct.pack("<ii", *level) for level in levels.items())
        for levels in sides
    )
    return encode_message(12, struct.pack("<HB", market_id, 0), tail, version=4)


def count_order_ids(command: bytes) -> int:
    """Returns how many order ids a command takes: one for an order, and one for each level of a mass quote."""
    if command[1] == Template.MASS_QUOTE:
        return (len(command) - len(encode_mass_quote(0, ({}, {})))) // 8
    return int(command[1] == Template.PLACE_ORDER)


def encode_quote_protection(window_ms: int, max_notional: int) -> bytes:
    return encode_message(13, struct.pack("<B4q", 0, window_ms, 0, max_notional, 0), version=4)


RESET_QUOTE_PROTECTION = encode_message(Template.RESET_QUOTE_PROTECTION, bytes(1), version=4)
SET_SESSION_SCOPE = encode_message(15, bytes((1, 1)), version=4)
MASS_CANCEL_SPARING_STOPS = encode_message(16, bytes(3), version=4)


def encode_sparing_switch(timeout_ms: int) -> bytes:
    return encode_message(17, struct.pack("<Hq", 0, timeout_ms), version=4)


def encode_withdraw(amount: int) -> bytes:
    return encode_message(7, struct.pack("<q", amount))


def decode_first_int64(message: bytes) -> int:
    """Returns the amount of a Withdraw, the id of a cancel, amend or read, or the sequence of an event."""
    return int.from_bytes(message[4:12], "little", signed=True)


def encode_price_report(prices: dict[int, int]) -> bytes:
    rows = b"".join(struct.pack("<Hq", *row) for row in prices.items())
    return encode_message(8, b"", struct.pack("<HH", 10, len(prices)) + rows)


def encode_administer(seed: bytes, exchange_id: str, admin_sequence: int, commands: Iterable[bytes]) -> bytes:
    body, sequence = _encode_list(commands), struct.pack("<q", admin_sequence)
    signed = b"lucerna-admin-v1" + bytes([len(exchange_id)]) + exchange_id.encode() + sequence + body
    return encode_message(9, sequence + sign_message(seed, signed), _prefix_length(body))


def encode_set_account(account_id: int, requests_per_second: int) -> bytes:
    return encode_message(20, struct.pack("<iii", account_id, 0, requests_per_second))


def encode_issue_key(key_id: int, account_id: int, scopes: Scope) -> bytes:
    return encode_message(21, struct.pack("<iiB", key_id, account_id, scopes))


def encode_revoke_key(key_id: int) -> bytes:
    return encode_message(22, struct.pack("<i", key_id))


def encode_set_market(market_id: int) -> bytes:
    """Tick 0.01, lot 0.001, fees that round, 10% initial margin, no funding, and an index that never becomes stale."""
    identity = struct.pack("<H24sqq", market_id, f"M{market_id}USDT".encode(), 10**7, 10**6)
    rates = struct.pack("<6i", -111, 333, 100_000, 50_000, 10_000, 0)
    limits = struct.pack("<7q2i", 0, 0, 0, 10**4, 10**8, 10**6, 0, 5_000, 1)
    return encode_message(23, identity + rates + limits, struct.pack("<HHqi", 12, 1, 0, 100_000))


def encode_order_query(order_id: int) -> bytes:
    return encode_message(72, struct.pack("<q", order_id), b"\0")


def encode_book_query(market_id: int, cursor: bytes) -> bytes:
    return encode_message(75, struct.pack("<HH", market_id, 0), _prefix_length(cursor))


def decode_login_reply(message: bytes) -> LoginReply:
    return LoginReply(*struct.unpack_from("<BBiiqqq", message, 4))


def decode_result(message: bytes) -> Result:
    return Result(*struct.unpack_from("<qqBBqqqq", message, 12))


def decode_sequence_range(message: bytes) -> range:
    """Returns the request numbers of a Refused or an OutcomeUnknown."""
    first_sequence, count = struct.unpack_from("<qH", message, 4)
    return range(first_sequence, first_sequence + count)


def decode_read_reply(message: bytes) -> tuple[int, bytes]:
    """Returns the position and the reply message."""
    return struct.unpack_from("<q", message, 12)[0], message[8 + message[0] :]


def decode_subscription_reply(message: bytes) -> tuple[int, SubscriptionStatus, int]:
    """Returns the market id, the status and nextSequence."""
    market_id, status, next_sequence = struct.unpack_from("<HBq", message, 5)
    return market_id, SubscriptionStatus(status), next_sequence


def decode_closing(message: bytes) -> tuple[CloseReason, str]:
    return CloseReason(message[4]), message[5 + message[0] :].decode(errors="replace")


def decode_group(message: bytes) -> tuple[list[bytes], bytes]:
    """Returns the rows of the first group, and the bytes after it. Only a last row may have a variable field."""
    offset = 4 + message[0]
    row_length, row_count = struct.unpack_from("<HH", message, offset)
    starts = range(offset + 4, offset + 4 + row_length * row_count, row_length)
    return [message[start : start + row_length] for start in starts], message[starts.stop :]


def decode_account(message: bytes) -> Account:
    account_id, sequence, cash, deposited_total, withdrawn_total = struct.unpack_from("<iqq32xqq", message, 4)
    rows = (struct.unpack_from("<Hqq", row) for row in decode_group(message)[0])
    positions = {market_id: (lots, cost) for market_id, lots, cost in rows}
    return Account(account_id, sequence, cash, deposited_total, withdrawn_total, positions)


def decode_exchange(message: bytes) -> Exchange:
    return Exchange(*struct.unpack_from("<5q", message, 4 + 52))


def decode_book_change(event: bytes) -> tuple[int, int] | None:
    """Returns the resting order that a market event changes and its remaining lots, if there is one."""
    if event[1] == Template.BOOK_EVENT:
        return struct.unpack_from("<q8xq", event, 4 + 12)
    if event[1] == Template.TRADE_EVENT:
        return struct.unpack_from("<q24xq", event, 4 + 12)
    return None
