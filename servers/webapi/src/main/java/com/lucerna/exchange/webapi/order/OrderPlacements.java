package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.account.UnknownPlacements;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Places orders. A retry gets the original order, and another order under the same client order id gets an error. */
final class OrderPlacements {
    private static final int DERIVED_ID_HASH_BYTES = 14;

    /** An order as requested. Its client order id is derived if the caller gave none. */
    record NewOrder(OrderState order, OrderParser.Dialect dialect, boolean isIdDerived) {}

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

    /** Sends the orders together, except those that repeat one with an unknown outcome. */
    static List<CompletableFuture<OrderState>> placeOrders(WebAccount account, List<NewOrder> orders) {
        var commands = new Commands();
        List<Optional<UnknownPlacements.Placement>> originals = new ArrayList<>();
        for (NewOrder order : orders) {
            originals.add(Optional.ofNullable(
                    account.unknownPlacements.findPlacement(order.order().clientOrderId())));
            if (originals.getLast().isEmpty()) {
                commands.placeOrder(OrderParser.toRequest(order.order()));
                account.placedOrders.addSubmission(
                        order.order().clientOrderId(), order.order().marketId());
            }
        }
        Iterator<CompletableFuture<CommandResult>> results = commands.getCount() == 0
                ? Collections.emptyIterator()
                : account.session.submit(commands).iterator();
        List<CompletableFuture<OrderState>> replies = new ArrayList<>();
        for (int index = 0; index < orders.size(); index++) {
            NewOrder order = orders.get(index);
            replies.add(originals
                    .get(index)
                    .map(original -> describeRetry(account, order, original))
                    .orElseGet(() -> describePlacement(account, order, results.next())));
        }
        return replies;
    }

    private static CompletableFuture<OrderState> describePlacement(
            WebAccount account, NewOrder order, CompletableFuture<CommandResult> outcome) {
        return outcome.exceptionallyCompose(failure -> {
                    if (failure instanceof ExchangeException.OutcomeUnknown unknown) {
                        account.unknownPlacements.addPlacement(order.order(), unknown.getFinalOutcome());
                        return CompletableFuture.failedFuture(createUnknownError(order));
                    }
                    return outcome;
                })
                .thenCompose(result -> describeResult(account, order, result));
    }

    private static CompletableFuture<OrderState> describeRetry(
            WebAccount account, NewOrder order, UnknownPlacements.Placement original) {
        if (!original.outcome().isDone()) {
            return CompletableFuture.failedFuture(createUnknownError(order));
        }
        return original.outcome()
                .thenCompose(result -> describeDuplicate(
                        account,
                        order,
                        result.orderId(),
                        result.isOk() && order.order().equals(original.requested())
                                ? Optional.of(order.order().withResult(result)).filter(OrderPlacements::isClosed)
                                : Optional.empty()));
    }

    private static ApiException createUnknownError(NewOrder order) {
        return new ApiException(
                ApiException.OUTCOME_UNKNOWN,
                "The outcome is unknown. Retry with " + order.dialect().clientIdName() + "="
                        + order.order().clientOrderId());
    }

    private static boolean isClosed(OrderState order) {
        return order.status() == OrderStatus.FILLED || order.status() == OrderStatus.CANCELLED;
    }

    private static CompletableFuture<OrderState> describeResult(
            WebAccount account, NewOrder order, CommandResult result) {
        if (result.code() == ResultCode.DUPLICATE_CLIENT_ORDER_ID) {
            return describeDuplicate(account, order, result.orderId(), Optional.empty());
        }
        OrderResults.checkResult(result);
        account.placedOrders.addOrder(
                result.orderId(), order.order().clientOrderId(), order.order().marketId());
        OrderState placed = order.order().withResult(result);
        // A result does not tell the size to which a cancelled reduce-only order was cut, nor a reason before rules
        // version 5.
        boolean isComplete = result.timeMs() != 0
                && (result.status() != OrderStatus.CANCELLED
                        || (!placed.isReduceOnly() && placed.findCancelReason().isPresent()));
        return isComplete
                ? CompletableFuture.completedFuture(placed)
                : OrderResults.readBack(account, result.orderId()).thenApply(known -> known.orElse(placed));
    }

    /** {@code finalState} is the order's state if it is known to be closed and to have been requested with the same terms. */
    private static CompletableFuture<OrderState> describeDuplicate(
            WebAccount account, NewOrder order, long orderId, Optional<OrderState> finalState) {
        if (order.isIdDerived()) {
            // Two orders that are signed in the same millisecond look like one that is resent, so neither reading is
            // safe.
            throw new ApiException(
                    ApiException.DUPLICATE_CLIENT_ORDER_ID,
                    "An identical request has placed orderId=" + orderId
                            + ", and this one placed nothing. Give each order a "
                            + order.dialect().clientIdName() + ".");
        }
        return matchOriginal(account.session.readOrder(orderId, ""), order, orderId, finalState);
    }

    /** Unless {@code read} succeeds or the key may not read, it stays unknown whether {@code order} is a retry. */
    static CompletableFuture<OrderState> matchOriginal(
            CompletableFuture<Optional<OrderState>> read,
            NewOrder order,
            long orderId,
            Optional<OrderState> finalState) {
        return read.exceptionally(failure -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (finalState.isEmpty() && !(cause instanceof ExchangeException.QueryRejected)) {
                        throw createUnknownError(order);
                    }
                    return Optional.empty();
                })
                .thenApply(known -> known.filter(original -> hasSameTerms(original, order.order()))
                        .or(() -> finalState)
                        .orElseThrow(() -> new ApiException(
                                ApiException.DUPLICATE_CLIENT_ORDER_ID,
                                "DUPLICATE_CLIENT_ORDER_ID: orderId=" + orderId
                                        + " has this id, and this request placed nothing.")));
    }

    private static boolean hasSameTerms(OrderState known, OrderState requested) {
        return known.marketId() == requested.marketId()
                && known.side() == requested.side()
                && known.timeInForce() == requested.timeInForce()
                && known.isPostOnly() == requested.isPostOnly()
                && known.isReduceOnly() == requested.isReduceOnly()
                && known.isMarket() == requested.isMarket()
                && (known.isMarket() || known.priceTicks() == requested.priceTicks())
                && (known.requestedLots() == 0 ? known.quantityLots() : known.requestedLots())
                        == requested.quantityLots()
                && known.expireTimeMs() == requested.expireTimeMs()
                && known.triggerPriceTicks() == requested.triggerPriceTicks()
                && (known.triggerKind() == TriggerKind.NULL_VAL
                        || (known.triggerKind() == requested.triggerKind()
                                && known.selfTradeMode() == requested.selfTradeMode()));
    }
}
