package com.lucerna.exchange.loadgen.calls;

import static com.lucerna.exchange.loadgen.calls.CallTimer.SYMBOL_PARAMETER;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.MARKET_ID;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.PRICE_TICKS;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.TRADER_ID;
import static com.lucerna.exchange.loadgen.calls.CallsExchange.checkResult;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.QuoteProtection;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** Times the calls for quotes, sub-accounts, risk controls, margin and stops. They change the trader's orders, so they come last. */
final class TraderCalls {
    /** The market of the trader's isolated position. */
    private static final int SECOND_MARKET_ID = 2;

    private static final String SECOND_SYMBOL = "ETHUSDT";
    private static final int MAX_SUB_ACCOUNT_COUNT = 64;
    private static final int ORDERS_PER_SUB_ACCOUNT = 100;
    private static final int QUOTE_LEVEL_COUNT = 20;
    private static final long SUB_ACCOUNT_CASH = 1_000_000_000;
    private static final long MAX_NOTIONAL = 1L << 50;

    private final CallsExchange exchange;
    private final CallTimer timer;
    private final RestCaller rest;

    TraderCalls(CallsExchange exchange, CallTimer timer, RestCaller rest) {
        this.exchange = exchange;
        this.timer = timer;
        this.rest = rest;
    }

    void timeAllCalls() {
        try (ExchangeClient client = DeploymentClients.connectClient(exchange.deployment, TRADER_ID, 0)) {
            int subAccountId = createSubAccounts(client);
            long oldestOrderId = client.read(session -> session.readOpenOrders(MARKET_ID, 1))
                    .getFirst()
                    .orderId();
            checkResult(client.execute(new Commands().amendOrder(oldestOrderId, 0, 2)));
            timeMarginCalls(client, subAccountId);
            timeOwnerCalls(client, subAccountId);
            timeQuoteCalls(client);
            timeRestCalls(oldestOrderId);
            timeCommand(
                    client,
                    "cancel sparing stops",
                    _ -> new Commands().cancelAllOrdersSparingStops(0, SideFilter.BOTH));
            timeCommand(
                    client,
                    "trading state",
                    index -> new Commands()
                            .setTradingState(
                                    RiskLevel.OWNER,
                                    TRADER_ID,
                                    index % 2 == 0 ? TradingState.BLOCKED : TradingState.ACTIVE));
        }
    }

    /** Their number grows with that of the orders. Returns the id of the first. */
    private int createSubAccounts(ExchangeClient client) {
        for (int index = 0;
                index < Math.clamp(exchange.orderCount / ORDERS_PER_SUB_ACCOUNT, 1, MAX_SUB_ACCOUNT_COUNT);
                index++) {
            checkResult(client.execute(new Commands().createSubAccount("sub" + index)));
        }
        return client.getOwner().subAccounts().getFirst().accountId();
    }

    private void timeMarginCalls(ExchangeClient client, int subAccountId) {
        exchange.runCommand("admin", "set-market", SECOND_SYMBOL, "--tick=0.01", "--lot=0.001", "index_timeout_ms=0");
        checkResult(
                client.execute(new Commands().reportPrices(new int[] {SECOND_MARKET_ID}, new long[] {PRICE_TICKS})));
        timeCommand(
                client,
                "margin mode",
                index -> new Commands()
                        .setMarginMode(SECOND_MARKET_ID, index % 2 == 0 ? MarginMode.ISOLATED : MarginMode.CROSS));
        timeRestCall(
                "POST /fapi/v1/marginType",
                index -> "symbol=" + SECOND_SYMBOL + "&marginType=" + (index % 2 == 0 ? "CROSSED" : "ISOLATED"));
        client.executeBatch(new Commands()
                        .setMarginMode(SECOND_MARKET_ID, MarginMode.ISOLATED)
                        .transferCash(TRADER_ID, subAccountId, SUB_ACCOUNT_CASH, "")
                        .placeOrder(new OrderRequest().setLimit(SECOND_MARKET_ID, Side.BUY, PRICE_TICKS, 1)))
                .forEach(CallsExchange::checkResult);
        int keyId = (int) client.execute(new Commands().createKey(subAccountId, Set.of(Scope.TRADE)))
                .value();
        try (ExchangeClient seller = DeploymentClients.connectClient(exchange.deployment, keyId, 0)) {
            checkResult(seller.placeOrder(new OrderRequest().setMarket(SECOND_MARKET_ID, Side.SELL, 1)));
        }
        timeCommand(client, "leverage", index -> new Commands().setLeverage(MARKET_ID, 2 + index % 2));
        timeCommand(client, "isolated margin", _ -> new Commands().adjustMargin(SECOND_MARKET_ID, 1, ""));
        timer.timeCall(
                "SDK", "margin history", _ -> new HistoryClient(client).readPage(HistoryQuery.MARGIN_ADJUSTMENTS));
        timeCommand(
                client,
                "stop on the last price",
                _ -> new Commands()
                        .placeOrder(new OrderRequest()
                                .setMarket(MARKET_ID, Side.SELL, 1)
                                .setTrigger(TriggerKind.MARK_AT_OR_BELOW, PRICE_TICKS / 2)
                                .setStopOptions(StopOptions.NONE.withLastPrice())));
    }

    private void timeOwnerCalls(ExchangeClient client, int subAccountId) {
        timer.timeCall("SDK", "owner", _ -> client.getOwner());
        timeCommand(client, "transfer", index -> new Commands().transferCash(TRADER_ID, subAccountId, 1, "t" + index));
        timer.timeCall(
                "SDK",
                "create + delete key",
                _ -> checkResult(client.execute(new Commands().deleteKey((int)
                        client.execute(new Commands().createKey(subAccountId, Set.of(Scope.READ)))
                                .value()))));
        timeCommand(
                client,
                "risk limits",
                index -> new Commands()
                        .setRiskLimits(RiskLevel.OWNER, TRADER_ID, MAX_NOTIONAL + index, MAX_NOTIONAL, true));
    }

    private void timeQuoteCalls(ExchangeClient client) {
        timeCommand(
                client,
                "quote protection",
                index -> new Commands().setQuoteProtection(0, new QuoteProtection(1 + index, 0, MAX_NOTIONAL, 0)));
        timeCommand(client, "mass quote", index -> {
            var ladder = new Ladder();
            for (int level = 1; level <= QUOTE_LEVEL_COUNT; level++) {
                int distanceTicks = index % 2 * QUOTE_LEVEL_COUNT + level;
                ladder.addBid(PRICE_TICKS - distanceTicks, 1).addAsk(PRICE_TICKS + distanceTicks, 1);
            }
            return new Commands().replaceQuotes(MARKET_ID, 0, ladder);
        });
        timer.timeCall("SDK", "quote group", _ -> client.getQuoteGroup(0));
        timeCommand(client, "reset protection", _ -> new Commands().resetQuoteProtection(0));
        timeCommand(client, "disconnect scope", _ -> new Commands().setDisconnectScope(DisconnectScope.SESSION, true));
    }

    private void timeRestCalls(long oldestOrderId) {
        String secondSymbol = "symbol=" + SECOND_SYMBOL;
        timeRestCall("POST /fapi/v1/leverage", index -> SYMBOL_PARAMETER + "&leverage=" + (2 + index % 2));
        timeRestCall("POST /fapi/v1/positionMargin", index -> secondSymbol + "&type=1&amount=1&clientTranId=m" + index);
        timeRestCall(
                "POST /fapi/v1/algoOrder",
                index -> secondSymbol + "&algoType=CONDITIONAL&side=SELL&clientAlgoId=a" + index
                        + (index % 2 == 0
                                ? "&type=STOP_MARKET&triggerPrice=1&closePosition=true"
                                : "&type=TRAILING_STOP_MARKET&callbackRate=5&quantity=0.001"));
        timeRestCall(
                "POST /sapi/v1/sub-account/universalTransfer",
                index ->
                        "fromAccountType=USDT_FUTURE&toAccountType=USDT_FUTURE&toEmail=sub0%40sub-account.invalid&asset=USDT&amount=1&clientTranId=r"
                                + index);
        timeRestCall("POST /sapi/v1/capital/withdraw/apply", index -> "coin=USDT&amount=1&withdrawOrderId=w" + index);
        timeRestCall("GET /fapi/v1/positionMargin/history", _ -> secondSymbol);
        for (String path : List.of("openOrder", "orderAmendment")) {
            timeRestCall("GET /fapi/v1/" + path, _ -> SYMBOL_PARAMETER + "&orderId=" + oldestOrderId);
        }
        for (String path : List.of(
                "v3/positionRisk", "v1/symbolConfig", "v1/commissionRate", "v1/openAlgoOrders", "v1/allAlgoOrders")) {
            timeRestCall("GET /fapi/" + path, _ -> SYMBOL_PARAMETER);
        }
        for (String path : List.of(
                "sapi/v1/sub-account/list",
                "sapi/v1/capital/withdraw/history",
                "sapi/v1/capital/deposit/hisrec",
                "lucerna/v1/keys",
                "lucerna/v1/balanceProof")) {
            timeRestCall("GET /" + path, _ -> "");
        }
        timeRestCall("DELETE /fapi/v1/algoOpenOrders", _ -> SYMBOL_PARAMETER);
    }

    private void timeRestCall(String route, IntFunction<String> parameters) {
        timer.timeRestCall(rest, route.replaceFirst(".* /\\w+/v./", ""), route, parameters);
    }

    private void timeCommand(ExchangeClient client, String callName, IntFunction<Commands> command) {
        timer.timeCall("SDK", callName, index -> checkResult(client.execute(command.apply(index))));
    }
}
