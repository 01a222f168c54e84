"""What a client may do without an account: the observer key, and the registry's limits on a request's body."""

import contextlib

from audit.client import protocol
from audit.client.protocol import CloseReason, Feed, LoginStatus, SubscriptionStatus, Template
from audit.client.registry import Registry
from audit.context import Context
from audit.load.population import GUARD_ACCOUNT, MARKET_IDS, PRICE_TICKS

_OBSERVER_KEY = 0
_MAX_ANONYMOUS_BODY_BYTES = 64 << 10
_MAX_BODY_BYTES = 65 << 20
_JSON_QUOTE_BYTES = 2


async def check_observer_key(context: Context) -> None:
    """Key 0 must not act for account 0, which is the insurance fund."""
    check_guard = context.history.check_guard
    with contextlib.closing(await context.open_connection()) as connection:
        reply = await connection.log_in(_OBSERVER_KEY, context.deployment.derive_api_secret(GUARD_ACCOUNT), 0)
        check_guard("an observer with another key's secret", reply.status, LoginStatus.BAD_PROOF)
    async with context.open_session(_OBSERVER_KEY, 0) as connection:
        for subject, query, is_permitted in (
            ("a book page", protocol.encode_book_query(MARKET_IDS[0], b""), True),
            ("an account", protocol.ACCOUNT_QUERY, False),
            ("an order", protocol.encode_order_query(1), False),
        ):
            is_answered = (await connection.read_query(query))[1][1] != Template.QUERY_ERROR
            check_guard(f"an observer may read {subject}", is_answered, is_permitted)
        for feed, expected in ((Feed.ACCOUNT, SubscriptionStatus.REJECTED), (Feed.FILLS, SubscriptionStatus.ACTIVE)):
            check_guard(f"an observer of feed={feed.name}", await connection.subscribe_to_feed(feed), expected)
        order = protocol.encode_place(MARKET_IDS[0], protocol.BUY, protocol.IOC, PRICE_TICKS // 2, 1)
        connection.send_message(protocol.encode_requests(1, 0, [order]))
        check_guard("an observer's order", await connection.wait_for_close(), CloseReason.PROTOCOL_ERROR)


async def check_registry_body_limits(context: Context) -> None:
    """A body within the limit is parsed, and then refused for being a JSON string."""
    deployment = context.deployment
    for key_owner, body_bytes, expected_code in (
        (None, _MAX_ANONYMOUS_BODY_BYTES, "INVALID_REQUEST"),
        (None, _MAX_ANONYMOUS_BODY_BYTES + 1, "REQUEST_TOO_LARGE"),
        ("administrator", _MAX_ANONYMOUS_BODY_BYTES + 1, "INVALID_REQUEST"),
        ("administrator", _MAX_BODY_BYTES + 1, "REQUEST_TOO_LARGE"),
    ):
        registry = Registry(deployment.registry_ports, deployment.create_tls_context(key_owner))
        response = await registry.send_request("checkpoints", "x" * (body_bytes - _JSON_QUOTE_BYTES))
        subject = f"body_bytes={body_bytes} at the registry with certificate={key_owner}"
        context.history.check_guard(subject, response.body.get("code"), expected_code)
