package com.lucerna.exchange.loadgen.web;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.loadgen.plan.MarketPlan;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.protocol.Limits;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * An account that cancels its oldest open order, or places one if it has none. Each is a sell of one lot at the highest
 * price of its market, which cannot trade, so the promise check needs no final read of the account.
 */
final class WebTrader {
    /** The API's codes for a call that never takes effect. */
    private static final int RATE_LIMITED = -1003;

    private static final int REFUSED = -1008;
    private static final int BAD_TIMESTAMP = -1021;

    private static final int OUTCOME_UNKNOWN = -1007;
    private static final int UNKNOWN_ORDER = -2011;
    private static final int MAX_REPEAT_COUNT = 100;

    final WebConnection connection;
    final Timing timing;

    private final RunContext context;
    private final int accountId;
    private final HistoryChecker history;
    private final HistoryChecker.SessionChecker checker;
    private final ArrayDeque<OpenOrder> openOrders = new ArrayDeque<>();
    private long callCount;

    private record OpenOrder(int marketIndex, long orderId) {}

    WebTrader(RunContext context, HistoryChecker history, int accountId, WebConnection connection, Timing timing) {
        this.context = context;
        this.accountId = accountId;
        this.history = history;
        this.connection = connection;
        this.timing = timing;
        checker = history.createSessionChecker(accountId);
    }

    boolean hasOpenOrders() {
        return !openOrders.isEmpty();
    }

    /** Sends the next call. {@code onOutcome} gets whether it was acknowledged with the expected result. */
    void sendCall(int marketIndex, Consumer<Boolean> onOutcome) {
        if (hasOpenOrders()) {
            cancelOrder(openOrders.remove(), onOutcome);
        } else {
            placeOrder(marketIndex, onOutcome);
        }
    }

    private void placeOrder(int marketIndex, Consumer<Boolean> onOutcome) {
        MarketPlan market = context.plan().getMarkets().get(marketIndex);
        long sequence = ++callCount;
        SortedMap<String, String> parameters = createParameters(marketIndex);
        parameters.put("side", "SELL");
        parameters.put("type", "LIMIT");
        parameters.put("timeInForce", "GTX");
        parameters.put("quantity", "1");
        parameters.put(
                "price",
                BigDecimal.valueOf(market.getMaxPriceTicks() * market.tickValue(), Limits.CASH_DECIMALS)
                        .toPlainString());
        parameters.put("newClientOrderId", "load-" + sequence);
        connection.sendCall(createCall(
                /* isCancel= */ false, parameters, 0, (reply, isRepeated) -> {
                    boolean isOpen = checkReply(reply, "NEW");
                    if (isOpen) {
                        long orderId = reply.path("orderId").asLong();
                        // A repeated call has left the order of its connection.
                        (isRepeated ? history.createSessionChecker(accountId) : checker)
                                .checkAcceptedOrder(sequence, orderId);
                        history.getLedger().recordQueued(marketIndex, orderId, market.getMaxPriceTicks(), 1);
                        openOrders.add(new OpenOrder(marketIndex, orderId));
                    }
                    onOutcome.accept(isOpen);
                }));
    }

    private void cancelOrder(OpenOrder order, Consumer<Boolean> onOutcome) {
        SortedMap<String, String> parameters = createParameters(order.marketIndex());
        parameters.put("orderId", Long.toString(order.orderId()));
        connection.sendCall(createCall(
                /* isCancel= */ true, parameters, 0, (reply, isRepeated) -> {
                    boolean isCancelled =
                            (isRepeated && getCode(reply) == UNKNOWN_ORDER) || checkReply(reply, "CANCELED");
                    if (isCancelled) {
                        history.getLedger().recordClosed(order.marketIndex(), order.orderId());
                    } else if (isRefusal(reply)) {
                        openOrders.add(order);
                    }
                    onOutcome.accept(isCancelled);
                }));
    }

    /** Creates a call that is repeated while its outcome is unknown. {@code onReply} also gets whether it was. */
    private WebConnection.Call createCall(
            boolean isCancel,
            SortedMap<String, String> parameters,
            int repeatCount,
            BiConsumer<JsonNode, Boolean> onReply) {
        return new WebConnection.Call(isCancel, parameters, reply -> {
            // The refusal of a repeat says nothing about the first call.
            boolean isUnknown =
                    reply.isMissingNode() || getCode(reply) == OUTCOME_UNKNOWN || (repeatCount > 0 && isRefusal(reply));
            if (!isUnknown) {
                onReply.accept(reply, repeatCount > 0);
            } else if (repeatCount < MAX_REPEAT_COUNT) {
                connection.sendCallLater(createCall(isCancel, parameters, repeatCount + 1, onReply));
            } else {
                onReply.accept(MissingNode.getInstance(), true);
            }
        });
    }

    private SortedMap<String, String> createParameters(int marketIndex) {
        SortedMap<String, String> parameters = new TreeMap<>();
        parameters.put(
                "symbol",
                context.plan().getMarkets().get(marketIndex).getDefaultListing().symbol());
        return parameters;
    }

    /** Returns whether the order has {@code expectedStatus}. Any other reply but a refusal leaves the history open. */
    private boolean checkReply(JsonNode reply, String expectedStatus) {
        if (reply.path("status").asString("").equals(expectedStatus)) {
            return true;
        }
        if (isRefusal(reply)) {
            history.recordRefusal();
        } else {
            context.evidence()
                    .addOmission(
                            reply.isMissingNode()
                                    ? "the outcome of a web call stayed unknown"
                                    : "a web call failed with code=" + reply.path("code"));
        }
        return false;
    }

    private static boolean isRefusal(JsonNode reply) {
        int code = getCode(reply);
        return code == RATE_LIMITED || code == REFUSED || code == BAD_TIMESTAMP;
    }

    private static int getCode(JsonNode reply) {
        return reply.path("code").asInt(0);
    }
}
