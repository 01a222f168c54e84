package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Places orders. The engine decides whether one with a known client order id is a retry. */
final class OrderPlacements {
    private static final int DERIVED_ID_HASH_BYTES = 14;

    /** An order as requested. Its client order id is derived if the caller gave none. */
    record NewOrder(OrderState order, OrderParser.Dialect dialect, boolean isIdDerived) {}

    /**
     * The order that a call placed, or with {@code isRetry} the one that an equal call placed earlier.
     *
     * @param hasAllTerms false if the order could not be read, so that its creation time and present price are unknown
     */
    record Placement(OrderState order, boolean isRetry, boolean hasAllTerms) {
        JsonNode formatReply(Function<OrderState, JsonNode> formatter) {
            JsonNode reply = formatter.apply(order);
            if (!hasAllTerms) {
                ((ObjectNode) reply).remove(List.of("price", "time", "createTime"));
            }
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
        byte[] hash = new Hmac(call.getSignature("signature"))
                .computeTag(call.requestId().getBytes(StandardCharsets.UTF_8));
        return "web-" + HexFormat.of().formatHex(hash, 0, DERIVED_ID_HASH_BYTES) + "-" + index;
    }

    /** Sends the orders together, except the retries of requests with an unknown outcome. */
    static List<CompletableFuture<Placement>> placeOrders(WebAccount account, List<NewOrder> orders) {
        var commands = new Commands();
        List<Optional<CompletableFuture<Placement>>> retries = new ArrayList<>();
        for (NewOrder order : orders) {
            retries.add(account.unknownPlacements
                    .findOutcome(order.order())
                    .map(outcome -> outcome.isDone()
                            ? outcome.thenCompose(result -> describeDuplicate(account, order, result, Flag.YES))
                            : CompletableFuture.failedFuture(createUnknownError(order))));
            if (retries.getLast().isEmpty()) {
                commands.placeOrder(OrderParser.toRequest(order.order()));
            }
        }
        Iterator<CompletableFuture<CommandResult>> outcomes = commands.getCount() == 0
                ? Collections.emptyIterator()
                : account.session.submit(commands).iterator();
        return IntStream.range(0, orders.size())
                .mapToObj(index -> retries.get(index)
                        .orElseGet(() -> describeOutcome(account, orders.get(index), outcomes.next())))
                .toList();
    }

    private static CompletableFuture<Placement> describeOutcome(
            WebAccount account, NewOrder order, CompletableFuture<CommandResult> outcome) {
        return outcome.exceptionallyCompose(failure -> {
                    if (failure instanceof ExchangeException.OutcomeUnknown unknown) {
                        account.unknownPlacements.addOutcome(order.order(), unknown.getFinalOutcome());
                        throw createUnknownError(order);
                    }
                    return outcome;
                })
                .thenCompose(result -> result.code() == ResultCode.DUPLICATE_CLIENT_ORDER_ID
                        ? describeDuplicate(account, order, result, result.retryFlag())
                        : describeResult(account, order, result)
                                .thenApply(
                                        state -> new Placement(state, /* isRetry= */ false, /* hasAllTerms= */ true)));
    }

    private static ApiException createUnknownError(NewOrder order) {
        return new ApiException(
                ApiException.OUTCOME_UNKNOWN,
                "The outcome is unknown. Retry with " + order.dialect().clientIdName() + "="
                        + order.order().clientOrderId());
    }

    private static CompletableFuture<OrderState> describeResult(
            WebAccount account, NewOrder order, CommandResult result) {
        OrderResults.checkResult(result);

        OrderState placed = order.order().withResult(result);
        if (result.status() == OrderStatus.OPEN) {
            account.addOpenOrder(placed);
        }
        // A result has no cut size of a cancelled order.
        // Nor does it have the activation price that the engine chose for a trailing stop.
        boolean isComplete = !(placed.stopOptions().isTrailing() && placed.triggerPriceTicks() == 0)
                && (result.status() != OrderStatus.CANCELLED || !placed.isReduceOnly());
        return isComplete
                ? CompletableFuture.completedFuture(placed)
                : OrderResults.readBack(account, result.orderId()).thenApply(known -> known.orElse(placed));
    }

    /** {@code result} describes the earlier order with the client order id of {@code order}. */
    private static CompletableFuture<Placement> describeDuplicate(
            WebAccount account, NewOrder order, CommandResult result, Flag retryFlag) {
        // Two orders that are signed in the same millisecond look like one that is resent, so neither reading is safe.
        if (order.isIdDerived()) {
            throw new ApiException(
                    ApiException.DUPLICATE_CLIENT_ORDER_ID,
                    "An identical request has placed orderId=" + result.orderId()
                            + ", and this one placed nothing. Give each order a "
                            + order.dialect().clientIdName() + ".");
        }
        if (retryFlag == Flag.YES) {
            return OrderResults.readBack(account, result.orderId())
                    .thenApply(known -> new Placement(
                            known.orElseGet(() -> order.order().withResult(result)),
                            /* isRetry= */ true,
                            known.isPresent()));
        }
        CompletableFuture<Optional<OrderState>> original = retryFlag == Flag.NO
                ? CompletableFuture.completedFuture(Optional.empty())
                : matchOriginal(account.session.readOrder(result.orderId(), ""), order);
        return original.thenApply(known -> new Placement(
                known.orElseThrow(() -> new ApiException(
                        ApiException.DUPLICATE_CLIENT_ORDER_ID,
                        "DUPLICATE_CLIENT_ORDER_ID: orderId=" + result.orderId()
                                + " has this id, and this request placed nothing.")),
                /* isRetry= */ true,
                /* hasAllTerms= */ true));
    }

    /** The engine has no request of an order from before rules version 5 or from over 10 minutes ago, so its present terms decide. */
    static CompletableFuture<Optional<OrderState>> matchOriginal(
            CompletableFuture<Optional<OrderState>> read, NewOrder order) {
        return read.handle((known, failure) -> {
            if (failure == null) {
                return known.filter(state -> isSameRequest(state, order.order()));
            }
            if ((failure instanceof CompletionException ? failure.getCause() : failure)
                    instanceof ExchangeException.QueryRejected) {
                return Optional.empty();
            }
            throw createUnknownError(order);
        });
    }

    private static boolean isSameRequest(OrderState known, OrderState requested) {
        OrderRequest original = OrderParser.toRequest(known.withTerms(
                known.priceTicks(), known.requestedLots() == 0 ? known.quantityLots() : known.requestedLots()));

        return Arrays.equals(encodeRequest(original), encodeRequest(OrderParser.toRequest(requested)));
    }

    private static byte[] encodeRequest(OrderRequest request) {
        return new Commands().placeOrder(request).getList().toByteArray();
    }
}
