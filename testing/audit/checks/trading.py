"""Checks the complete history against the final state, once every request has a final outcome."""

import bisect
import itertools
import struct
from collections import Counter, defaultdict

from audit.client import protocol
from audit.client.connection import Connection
from audit.client.protocol import Account, Code, Feed, Result, Template
from audit.context import Context
from audit.history import History
from audit.load.population import FUNDED_ACCOUNTS, GUARD_ACCOUNT, MARKET_IDS, PRICE_TICKS, SUB_ACCOUNT, TRADER_ACCOUNTS


def _list_successes(history: History, template: Template) -> list[tuple[int, Result]]:
    """Returns the account and the result of each request of this kind that took effect."""
    return [
        (request.account_id, request.result)
        for request in history.requests
        if request.command[1] == template and request.result and request.result.code == Code.OK
    ]


class WithdrawalHistory:
    """The withdrawn totals at any position, according to the acknowledgments."""

    def __init__(self, history: History) -> None:
        self._results: defaultdict[int, list[Result]] = defaultdict(list)
        for account_id, result in _list_successes(history, Template.WITHDRAW):
            self._results[account_id].append(result)

    def get_total(self, account_id: int, position: int) -> int:
        results = self._results[account_id]
        count = bisect.bisect_right(results, position, key=lambda result: result.position)
        return results[count - 1].value if count else 0

    def get_totals(self, position: int) -> dict[int, int]:
        return {account_id: total for account_id in TRADER_ACCOUNTS if (total := self.get_total(account_id, position))}


async def place_marker_order(context: Context) -> int:
    """Returns the next order id, by placing an order that neither trades nor rests."""
    async with context.open_session(GUARD_ACCOUNT, slot=0) as connection:
        command = protocol.encode_place(MARKET_IDS[0], protocol.BUY, protocol.IOC, PRICE_TICKS // 2, 1)
        while not (result := await connection.execute_command(command)).order_id:
            pass
    return result.order_id


def check_order_ids(history: History, order_ids: range) -> None:
    """P2, P10: order ids are consecutive, so each must belong to exactly one result of an order or a mass quote."""
    results = []
    counts = Counter(order.order_id for order in history.web_orders)
    for request in history.requests:
        result = request.result
        if result and result.order_id and (result.code == Code.OK or not result.status):
            id_count = protocol.count_order_ids(request.command)
            counts.update(range(result.order_id, result.order_id + id_count))
            results += [result] if id_count else []
    if lost := sorted(order_id for order_id, count in counts.items() if count > 1 or order_id not in order_ids):
        history.report_violation("P2", f"count={len(lost)} acknowledged orders were lost, from order_id={lost[0]}")
    other_count = sum(order_id not in counts for order_id in order_ids)
    history.check_equal("P2", "count of order ids that no result names", other_count, 0)
    for earlier, later in itertools.pairwise(sorted(results, key=lambda result: result.order_id)):
        if later.position < earlier.position:
            history.report_violation("P2", f"order ids and positions disagree: {earlier} and {later}")


def check_session_order(history: History) -> None:
    """P2: a session's requests execute in the order of their numbers."""
    positions: Counter[int] = Counter()
    order_ids: Counter[int] = Counter()
    for request in history.requests:
        if result := request.executed_result:
            is_new_order = request.command[1] == Template.PLACE_ORDER and result.code == Code.OK
            account_id = request.account_id
            if result.position < positions[account_id] or (is_new_order and result.order_id <= order_ids[account_id]):
                history.report_violation("P2", f"reordered: {request.describe_request()}")
            positions[account_id] = result.position
            if is_new_order:
                order_ids[account_id] = result.order_id


def check_account_reads(history: History, withdrawals: WithdrawalHistory) -> None:
    """P4: a read reflects exactly the requests up to its position."""
    for read in history.account_reads:
        history.check_equal(
            "P4", str(read), read.withdrawn_total, withdrawals.get_total(read.account_id, read.position)
        )


async def _read_book(connection: Connection, market_id: int) -> tuple[int, dict[int, int]]:
    """Returns the market's sequence, and the remaining lots by order id."""
    book: dict[int, int] = {}
    cursor = b""
    while True:
        reply = (await connection.read_query(protocol.encode_book_query(market_id, cursor)))[1]
        rows, tail = protocol.decode_group(reply)
        book.update(struct.unpack_from("<q9xq", row) for row in rows)
        if not (cursor := tail[2:]):
            return protocol.decode_first_int64(reply), book


async def check_market(context: Context, market_id: int) -> None:
    """P2, P3: the feed since its last gap yields the final book, and agrees with the acknowledgments."""
    history, events = context.history, context.history.events[Feed.MARKET, market_id]
    async with context.open_session(GUARD_ACCOUNT, slot=0) as connection:
        last_sequence, book = await _read_book(connection, market_id)
    await context.wait_until("P3", f"event={last_sequence} of market={market_id}", lambda: last_sequence in events)
    history.check_equal("P3", f"last event of market={market_id}", max(events), last_sequence)
    first_sequence = last_sequence
    while first_sequence - 1 in events:
        first_sequence -= 1
    changes = (protocol.decode_book_change(events[sequence]) for sequence in range(first_sequence, last_sequence + 1))
    remaining_lots = dict(filter(None, changes))
    for order_id in remaining_lots.keys() | (book.keys() if first_sequence == 1 else ()):
        subject = f"lots of order={order_id} in the final book"
        history.check_equal("P3", subject, book.get(order_id, 0), remaining_lots.get(order_id))
    for _, result in _list_successes(history, Template.CANCEL_ORDER):
        if result.order_id in book:
            history.report_violation("P2", f"the cancelled order={result.order_id} is in the final book")


def _check_account_stream(history: History, account: Account) -> None:
    """P11: each event's cash follows from the event before it, and the last one is the account's."""
    events, cash = history.events[Feed.ACCOUNT, account.account_id], None
    for sequence in range(1, account.sequence + 1):
        event = events.get(sequence)
        if event is None:
            cash = None
        elif event[1] != Template.ORDER_EVENT:
            if event[1] == Template.FILL_EVENT:
                owner_id, fee, profit, new_cash = struct.unpack_from("<i36xqq16xq", event, 12)
                history.check_equal("guard", "account of a FillEvent", owner_id, account.account_id)
                change = profit - fee
            else:
                change, new_cash = struct.unpack_from("<qq", event, 15)
            if cash is not None and new_cash != cash + change:
                history.report_violation("P11", f"cash of account={account.account_id} jumps at event={sequence}")
            cash = new_cash
    if cash is not None:
        history.check_equal("P11", f"cash of account={account.account_id} against its events", account.cash, cash)


async def check_balances(context: Context, withdrawals: WithdrawalHistory, deposits: Counter[int]) -> None:
    """P11: money is conserved, and longs equal shorts. deposits is the registry's total for each account."""
    history, accounts = context.history, []
    async with context.open_session(GUARD_ACCOUNT, slot=0) as connection:
        while True:
            position, reply = await connection.read_query(protocol.EXCHANGE_QUERY)
            if (exchange := protocol.decode_exchange(reply)).deposited_total >= deposits.total():
                break
    for account_id in (*FUNDED_ACCOUNTS, SUB_ACCOUNT):
        async with context.open_session(account_id, slot=2) as connection:
            account = protocol.decode_account((await connection.read_query(protocol.ACCOUNT_QUERY))[1])
        actual = account.deposited_total, account.withdrawn_total
        expected = deposits[account_id], withdrawals.get_total(account_id, position)
        history.check_equal("P11", f"deposits and withdrawals of account={account_id}", actual, expected)
        _check_account_stream(history, account)
        accounts.append(account)
    cash = sum(account.cash for account in accounts) + exchange.insurance_cash + exchange.fee_cash
    cost = sum(cost for account in accounts for _, cost in account.positions.values())
    expected_money = deposits.total() - sum(withdrawals.get_totals(position).values())
    history.check_equal("P11", "cash less position cost", cash - cost, expected_money)
    history.check_equal("P11", "exchange totals", exchange.deposited_total - exchange.withdrawn_total, expected_money)
    for market_id in MARKET_IDS:
        net_lots = sum(account.positions.get(market_id, (0, 0))[0] for account in accounts)
        history.check_equal("P11", f"net lots of market={market_id}", net_lots, 0)
