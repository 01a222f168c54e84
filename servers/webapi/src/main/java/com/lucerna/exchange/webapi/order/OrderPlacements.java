package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Places orders. The engine decides whether one with a known client order id is a retry. */
final class OrderPlacements {
    private static final int DERIVED_ID_HASH_BYTES = 14;

    /** An order as requested. Its client order id is derived if the caller gave none. */
    record NewOrder(OrderState order, OrderParser.Dialect dialect, boolean isIdDerived) {}

    /** The order that a call placed, or with {@code isRetry} the one that an equal call placed earlier. */
    record Placement(OrderState order, boolean isRetry) {
        JsonNode formatReply(Function<OrderState, JsonNode> formatter) {
            JsonNode reply = formatter.apply(order);
            return isRetry ? ((ObjectNode) reply).put("isRetry", true) : reply;
        }
    }

    private OrderPlacements() {}

    /** Parses the order {@code item}, which has this {@code index} in {@code call}. */
    static NewOrder parseOrder(
            Parameters call, int index, Parameters item, OrderParser.Dialect dialect, Market market) {
        boolean isIdDerived = !item.has(dialect.clientIdName());
        String clientOrderId = isIdDerived ? deriveClientOrderId(call, index) : item.getText(dialect.clientIdName());
        return new NewOrder(OrderParser.parseOrder(item, dialect, market, clientOrderId), dialect, isIdDerived);
    }

    /** Only a repeat of the very same request gets the same id. */
    private static String deriveClientOrderId(Parameters call, int index) {
        byte[] hash = new Hmac(HexFormat.of().parseHex(call.getText("signature")))
                .computeTag(call.requestId().getBytes(StandardCharsets.UTF_8));
        return "web-" + HexFormat.of().formatHex(hash, 0, DERIVED_ID_HASH_BYTES) + "-" + index;
    }

    /** Sends the orders together. */
    static List<CompletableFuture<Placement>> placeOrders(WebAccount account, List<NewOrder> orders) {
        var commands = new Commands();
        for (NewOrder order : orders) {
            commands.placeOrder(OrderParser.toRequest(order.order()));
            account.placedOrders.addSubmission(
                    order.order().clientOrderId(), order.order().marketId());
        }
        List<CompletableFuture<CommandResult>> outcomes = account.session.submit(commands);
        return IntStream.range(0, orders.size())
                .mapToObj(index -> describeOutcome(account, orders.get(index), outcomes.get(index)))
                .toList();
    }

    private static CompletableFuture<Placement> describeOutcome(
            WebAccount account, NewOrder order, CompletableFuture<CommandResult> outcome) {
        return outcome.exceptionallyCompose(failure -> failure instanceof ExchangeException.OutcomeUnknown
                        ? CompletableFuture.failedFuture(createUnknownError(order))
                        : outcome)
                .thenCompose(result -> describeResult(account, order, result)
                        .thenApply(state -> new Placement(state, result.isRetry())));
    }

    private static ApiException createUnknownError(NewOrder order) {
        return new ApiException(
                ApiException.OUTCOME_UNKNOWN,
                "The outcome is unknown. Retry with " + order.dialect().clientIdName() + "="
                        + order.order().clientOrderId());
    }

    private static CompletableFuture<OrderState> describeResult(
            WebAccount account, NewOrder order, CommandResult result) {
        if (result.code() == ResultCode.DUPLICATE_CLIENT_ORDER_ID) {
            checkRetry(order, result);
        } else {
            OrderResults.checkResult(result);
            account.placedOrders.addOrder(
                    result.orderId(),
                    order.order().clientOrderId(),
                    order.order().marketId());
        }
        OrderState placed = order.order().withResult(result);
        // A result has no amended price, no cut size of a cancelled order, and no reason before rules version 5.
        boolean isComplete = !result.isRetry()
                && result.timeMs() != 0
                && (result.status() != OrderStatus.CANCELLED
                        || (!placed.isReduceOnly() && placed.findCancelReason().isPresent()));
        return isComplete
                ? CompletableFuture.completedFuture(placed)
                : OrderResults.readBack(account, result.orderId()).thenApply(known -> known.orElse(placed));
    }

    private static void checkRetry(NewOrder order, CommandResult duplicate) {
        // Two orders that are signed in the same millisecond look like one that is resent, so neither reading is safe.
        if (order.isIdDerived()) {
            throw new ApiException(
                    ApiException.DUPLICATE_CLIENT_ORDER_ID,
                    "An identical request has placed orderId=" + duplicate.orderId()
                            + ", and this one placed nothing. Give each order a "
                            + order.dialect().clientIdName() + ".");
        }
        if (!duplicate.isRetry()) {
            throw new ApiException(
                    ApiException.DUPLICATE_CLIENT_ORDER_ID,
                    "DUPLICATE_CLIENT_ORDER_ID: orderId=" + duplicate.orderId()
                            + " has this id, and this request placed nothing.");
        }
    }
}
