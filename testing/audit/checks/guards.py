"""Tries each guard as a mistaken or unauthorized user would, while the traders keep running."""

import asyncio
import contextlib
import functools
import itertools
import ssl
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from audit.checks.access import check_observer_key, check_registry_body_limits
from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import CloseReason, Code, Feed, LoginStatus, Scope, SubscriptionStatus, Template
from audit.context import Context
from audit.load.population import (
    ADMIN_KEY,
    GUARD_ACCOUNT,
    MARKET_IDS,
    PRICE_TICKS,
    execute_setup_command,
    sign_commands,
)

_READ_KEY, _TRADE_KEY, _REVOKED_KEY, _UNISSUED_KEY = range(100, 104)
_ORDER = protocol.encode_place(MARKET_IDS[0], protocol.BUY, protocol.IOC, PRICE_TICKS // 2, 1)
_RANDOM_FRAME_COUNT = 40
_STALLED_READ_COUNT = 40_000


@contextlib.asynccontextmanager
async def _send_login(
    context: Context, encode_login: Callable[[bytes], bytes]
) -> AsyncIterator[tuple[Connection, int]]:
    """Yields the connection and status of the first login that is not UNAVAILABLE. encode_login takes a challenge."""
    while True:
        with contextlib.closing(await context.open_connection()) as connection:
            connection.send_message(encode_login(connection.challenge))
            status = protocol.decode_login_reply(await connection.receive_reply(Template.LOGIN_REPLY)).status
            if status != LoginStatus.UNAVAILABLE:
                yield connection, status
                return
        await asyncio.sleep(0.1)


async def _check_logins(context: Context) -> None:
    derive_secret, check_guard = context.deployment.derive_api_secret, context.history.check_guard
    secret = derive_secret(GUARD_ACCOUNT)

    def encode_valid_login(challenge: bytes) -> bytes:
        return protocol.encode_login(GUARD_ACCOUNT, secret, 20, next(connection_numbers), challenge)

    connection_numbers = itertools.count(1000)
    async with _send_login(context, encode_valid_login) as (connection, status):
        check_guard("a valid login", status, LoginStatus.ACCEPTED)
        recorded = encode_valid_login(connection.challenge)
        async with context.open_session(GUARD_ACCOUNT, 20, gateway_index=1):
            check_guard("an earlier connection", await connection.wait_for_close(), CloseReason.SUPERSEDED)
    for subject, key_id, key_secret, expected in (
        ("another key's secret", ADMIN_KEY, secret, LoginStatus.BAD_PROOF),
        ("a key that was never issued", _UNISSUED_KEY, derive_secret(_UNISSUED_KEY), LoginStatus.UNKNOWN_KEY),
        ("an old connection number", GUARD_ACCOUNT, secret, LoginStatus.STALE_CONNECTION),
    ):
        async with _send_login(context, functools.partial(protocol.encode_login, key_id, key_secret, 20, 1001)) as (
            _,
            status,
        ):
            check_guard(f"a login with {subject}", status, expected)
    for subject, encode_login, expected in (
        ("a replayed login", lambda _: recorded, LoginStatus.BAD_PROOF),
        ("a login of version 9", lambda _: recorded[:3] + b"\x09" + recorded[4:], LoginStatus.UNSUPPORTED_VERSION),
    ):
        async with _send_login(context, encode_login) as (_, status):
            check_guard(subject, status, expected)


async def _check_revocation(context: Context) -> None:
    async with context.open_session(_REVOKED_KEY, 0, gateway_index=1) as connection:
        revocation = sign_commands(context, [protocol.encode_revoke_key(_REVOKED_KEY)])
        await execute_setup_command(context, ADMIN_KEY, revocation)
        context.history.check_guard(
            "a session of a revoked key", await connection.wait_for_close(), CloseReason.KEY_REVOKED
        )
    secret = context.deployment.derive_api_secret(_REVOKED_KEY)
    encode_login = functools.partial(protocol.encode_login, _REVOKED_KEY, secret, 0, time.time_ns() // 1000)
    async with _send_login(context, encode_login) as (_, status):
        context.history.check_guard("a login with a revoked key", status, LoginStatus.UNKNOWN_KEY)


async def _check_commands(context: Context) -> None:
    """The final checks also prove that none of these took effect."""
    admin_commands = [protocol.encode_set_account(GUARD_ACCOUNT, 100_000)]
    signed = sign_commands(context, admin_commands)
    await execute_setup_command(context, ADMIN_KEY, signed)
    forged = protocol.encode_administer(bytes(32), context.deployment.exchange_id, 2**62, admin_commands)
    for subject, key_id, command, expected in (
        ("an order without the trade scope", _READ_KEY, _ORDER, Code.NOT_PERMITTED),
        ("a withdrawal without its scope", _TRADE_KEY, protocol.encode_withdraw(1), Code.NOT_PERMITTED),
        ("a price without the oracle scope", _TRADE_KEY, protocol.encode_price_report({1: 1}), Code.NOT_PERMITTED),
        ("administration without its scope", _TRADE_KEY, sign_commands(context, admin_commands), Code.NOT_PERMITTED),
        ("a replayed administration", ADMIN_KEY, signed, Code.STALE_ADMIN_SEQUENCE),
        ("administration under another key", ADMIN_KEY, forged, Code.BAD_SIGNATURE),
        ("a negative withdrawal", GUARD_ACCOUNT, protocol.encode_withdraw(-1), Code.INVALID_AMOUNT),
        ("an overdraft", GUARD_ACCOUNT, protocol.encode_withdraw(2**63 - 1), Code.INSUFFICIENT_FUNDS),
        ("an order with an undefined side", GUARD_ACCOUNT, protocol.encode_place(1, 7, 0, 1, 1), Code.MALFORMED),
    ):
        async with context.open_session(key_id, 0) as connection:
            context.history.check_guard(subject, (await connection.execute_command(command)).code, expected)
    async with context.open_session(GUARD_ACCOUNT, 0) as connection:
        result = await connection.execute_command(_ORDER, expires_at_ms=1)
        context.history.check_guard("an expired order", result.code, Code.EXPIRED)


async def _check_private_data(context: Context) -> None:
    async with context.open_session(GUARD_ACCOUNT, 0) as connection:
        book = (await connection.read_query(protocol.encode_book_query(MARKET_IDS[0], b"")))[1]
        # The worst ask is the order that is most likely to be open still.
        order_id = struct.unpack_from("<q", protocol.decode_group(book)[0][-1])[0]
        for command in (protocol.encode_cancel(order_id), protocol.encode_amend(order_id, 0, 1)):
            result = await connection.execute_command(command)
            context.history.check_guard(
                "a change of another account's order", result[2:], (Code.ORDER_NOT_OPEN, *[0] * 5)
            )
        reply = (await connection.read_query(protocol.encode_order_query(order_id)))[1]
        context.history.check_guard("a read of another account's order", protocol.decode_group(reply)[0], [])
    async with context.open_session(_TRADE_KEY, 0) as connection:
        reply = (await connection.read_query(protocol.ACCOUNT_QUERY))[1]
        context.history.check_guard("an account read without the read scope", reply[1], Template.QUERY_ERROR)
        for feed in (Feed.ACCOUNT, Feed.FILLS):
            status = await connection.subscribe_to_feed(feed)
            context.history.check_guard(f"feed={feed.name} without its scope", status, SubscriptionStatus.REJECTED)


async def _check_malformed_frames(context: Context) -> None:
    encode_frame, encode_requests = protocol.encode_frame, protocol.encode_requests
    valid = encode_requests(1, 0, [_ORDER])
    for subject, message in {
        "an unknown template": protocol.encode_message(199),
        "a truncated message": valid[:-3],
        "trailing bytes": valid + b"\0",
        "no commands": encode_requests(1, 0, []),
        "257 commands": encode_requests(1, 0, [_ORDER] * 257),
        "a number beyond the window": encode_requests(16_385, 0, [_ORDER]),
        "a confirmation of an unsent number": encode_requests(1, 1, [_ORDER]),
        "a negative number": encode_requests(-1, -2, [_ORDER]),
        "a second login": protocol.encode_login(GUARD_ACCOUNT, "", 21, 1, b""),
    }.items():
        async with context.open_session(GUARD_ACCOUNT, 21) as connection:
            connection.send_message(message)
            context.history.check_guard(subject, await connection.wait_for_close(), CloseReason.PROTOCOL_ERROR)
    with contextlib.closing(await context.open_connection()) as connection:
        connection.send_message(valid)
        context.history.check_guard(
            "an order before a login", await connection.wait_for_close(), CloseReason.PROTOCOL_ERROR
        )
    generator = context.create_generator("frames")
    frames = [struct.pack("<I", length) for length in (0, 32_769, 2**31, 2**32 - 1)]
    frames += [encode_frame(valid[:4] + generator.randbytes(count)) for count in range(_RANDOM_FRAME_COUNT)]
    for frame in frames:
        async with context.open_session(GUARD_ACCOUNT, 21) as connection:
            connection.send_bytes(frame)
            reason = await connection.wait_for_close() or CloseReason.PROTOCOL_ERROR
            context.history.check_guard(f"frame={frame.hex()}", reason, CloseReason.PROTOCOL_ERROR)


async def _check_silent_connections(context: Context) -> None:
    async with context.open_session(GUARD_ACCOUNT, 22) as partial:
        partial.send_bytes(protocol.encode_frame(protocol.HEARTBEAT)[:6])
        with contextlib.closing(await context.open_connection()) as anonymous:
            context.history.check_guard("no login", await anonymous.wait_for_close(), CloseReason.IDLE_TIMEOUT)
        context.history.check_guard("half a frame", await partial.wait_for_close(), CloseReason.IDLE_TIMEOUT)


async def _check_stalled_reader(context: Context) -> None:
    """A client that requests book pages and never reads is disconnected, and the other clients are served."""
    async with context.open_session(GUARD_ACCOUNT, 23, gateway_index=1) as connection:
        query = protocol.encode_book_query(MARKET_IDS[0], b"")
        for read_id in range(_STALLED_READ_COUNT):
            if connection.is_closed():
                break
            connection.send_message(protocol.encode_read(read_id, query))
            if read_id % 100 == 0:
                await asyncio.sleep(0.04)
        await context.wait_for_acknowledgment("beside a stalled reader")
        reason = await connection.wait_for_close() or CloseReason.SLOW_READER
        context.history.check_guard("a stalled reader", reason, CloseReason.SLOW_READER)


async def _is_rejected(port: int, tls: ssl.SSLContext | None) -> bool:
    """Returns whether the server closes the connection without having sent application data."""
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls)
    except (ssl.SSLError, ConnectionResetError):
        return True
    try:
        if tls is None:
            writer.write(b"GET / HTTP/1.1\r\n\r\n")
            return (await reader.read())[:1] in (b"", b"\x15")  # Nothing, or a TLS alert.
        async with asyncio.timeout(10):
            return await reader.read(1) == b""
    except TimeoutError:
        return False
    except OSError:
        return True
    finally:
        writer.transport.abort()


async def _check_internal_ports(context: Context) -> None:
    deployment = context.deployment
    operator, other_operator = deployment.operators[:2]
    forbidden_owners = {
        "peer": ("gateway-0", "registry", "administrator"),
        "order": ("registry", other_operator.name),
        "feed": ("registry", other_operator.name),
        "snapshot": ("gateway-0", "registry", "administrator"),
    }
    for (kind, owners), port in zip(forbidden_owners.items(), operator.ports, strict=True):
        context.history.check_guard(f"plain text at the {kind} port is rejected", await _is_rejected(port, None), True)
        for owner in (None, *owners):
            is_rejected = await _is_rejected(port, deployment.create_tls_context(owner))
            context.history.check_guard(f"certificate={owner} at the {kind} port is rejected", is_rejected, True)
    old_tls = deployment.create_tls_context()
    old_tls.maximum_version = ssl.TLSVersion.TLSv1_2
    context.history.check_guard(
        "TLS 1.2 is rejected", await _is_rejected(deployment.gateways[0].ports[0], old_tls), True
    )


async def _check_keys(context: Context) -> None:
    scopes = {_READ_KEY: Scope.READ, _TRADE_KEY: Scope.TRADE, _REVOKED_KEY: Scope.READ | Scope.TRADE}
    commands = [protocol.encode_issue_key(key_id, GUARD_ACCOUNT, scope) for key_id, scope in scopes.items()]
    await execute_setup_command(context, ADMIN_KEY, sign_commands(context, commands))
    for check in (_check_logins, _check_revocation, _check_commands, _check_private_data, _check_malformed_frames):
        await check(context)


async def _run_check(context: Context, check: Callable[[Context], Awaitable[None]]) -> None:
    async with context.require_completion("guard", f"the end of {check.__name__}"):
        await check(context)


async def check_guards(context: Context) -> None:
    async with asyncio.TaskGroup() as group:
        for check in (
            _check_keys,
            _check_silent_connections,
            _check_stalled_reader,
            _check_internal_ports,
            check_observer_key,
            check_registry_body_limits,
        ):
            group.create_task(_run_check(context, check))
