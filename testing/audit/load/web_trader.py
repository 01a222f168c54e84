"""P2, P4 and P10 through the REST API. Each call goes to a random gateway."""

import asyncio
import itertools
import time

from audit.client.https import Response
from audit.client.web_api import WebApi, is_refused, is_unknown
from audit.context import Context
from audit.history import WebOrder
from audit.load.population import MARKET_IDS, PRICE_TICKS

_INTERVAL_S = 0.1
# A call is valid for 5 s and a closed order is known for 10 s, so a repeat within this time must find the order.
_MAX_REPEAT_DELAY_S = 1.5
_OPEN_STATUSES = ("NEW", "PARTIALLY_FILLED")


class WebTrader:
    def __init__(self, context: Context, account_id: int) -> None:
        self.is_sending = True
        self._account_id = account_id
        self._history = context.history
        self._generator = context.create_generator(f"web/{account_id}")
        self._ports = [gateway.ports[1] for gateway in context.deployment.gateways]
        self._api = WebApi(account_id, context.deployment.derive_api_secret(account_id), context.deployment.tls)

    async def run_orders(self) -> None:
        order_numbers = itertools.count()
        while self.is_sending:
            await self._trade_order(f"web-{self._account_id}-{next(order_numbers)}")
            await asyncio.sleep(_INTERVAL_S)

    async def _trade_order(self, client_order_id: str) -> None:
        generator, sent_s = self._generator, time.monotonic()
        terms: dict[str, object] = {
            "symbol": f"M{generator.choice(MARKET_IDS)}USDT",
            "side": generator.choice(("BUY", "SELL")),
            "type": "LIMIT",
            "timeInForce": generator.choice(("GTC", "IOC")),
            "price": f"{(PRICE_TICKS + generator.randint(-9, 9)) / 100:.2f}",
            "quantity": f"{generator.randint(1, 50) / 1000:.3f}",
            "newClientOrderId": client_order_id,
        }
        response = await self._send_call("POST", "order", terms)
        if is_refused(response):
            # It is not retried, so an execution would leave an order id without an acknowledgment.
            self._history.counters["web_refusals"] += 1
            return
        while is_refused(response) or is_unknown(response):
            self._history.counters["web_retries"] += 1
            await asyncio.sleep(_INTERVAL_S)
            response = await self._send_call("POST", "order", terms)
        if response.status != 200:
            return
        order_id = response.body["orderId"]
        self._history.web_orders.append(WebOrder(order_id, sent_s))
        order: dict[str, object] = {"symbol": terms["symbol"], "orderId": order_id}
        if response.body["status"] in _OPEN_STATUSES:
            response = await self._api.send_call(generator.choice(self._ports), "DELETE", "order", order)
        if response.status == 200:
            await asyncio.gather(self._check_order_read(order, response), self._check_history_read(order, response))
        if time.monotonic() - sent_s < _MAX_REPEAT_DELAY_S:
            await self._check_repeat(terms, order_id)

    async def _send_call(self, method: str, name: str, parameters: dict[str, object]) -> Response:
        """Sends a call that must succeed, be refused or have an unknown outcome."""
        response = await self._api.send_call(self._generator.choice(self._ports), method, name, parameters)
        if response.status != 200 and not is_refused(response) and not is_unknown(response):
            self._history.report_violation("web", f"{method} {name} with parameters={parameters} got {response}")
        return response

    async def _check_repeat(self, terms: dict[str, object], order_id: int) -> None:
        if (response := await self._send_call("POST", "order", terms)).status == 200:
            self._history.counters["web_repeats"] += 1
            self._history.check_equal("P2", f"order id of the repeat of {terms}", response.body["orderId"], order_id)

    async def _check_order_read(self, order: dict[str, object], closing: Response) -> None:
        if (response := await self._send_call("GET", "order", order)).status == 200:
            self._history.counters["web_reads"] += 1
            self._check_rows(f"REST read of {order}", [response.body], closing)

    async def _check_history_read(self, order: dict[str, object], closing: Response) -> None:
        response = await self._send_call("GET", "allOrders", {"symbol": order["symbol"], "limit": 1})
        if response.status == 200:
            self._history.counters["web_history_reads"] += 1
            self._check_rows(f"last row of the history after {order}", response.body, closing)

    def _check_rows(self, subject: str, rows: list[dict[str, object]], closing: Response) -> None:
        """closing is the acknowledgment that reported the order as closed. That of a cancel may lack the quantity."""
        keys = ["orderId", "status", *({"executedQty"} & closing.body.keys())]
        actual = [[row[key] for key in keys] for row in rows]
        self._history.check_equal("P4", subject, actual, [[closing.body[key] for key in keys]])
