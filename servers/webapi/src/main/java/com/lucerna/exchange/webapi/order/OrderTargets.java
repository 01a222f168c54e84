package com.lucerna.exchange.webapi.order;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the order that an amend or a cancel names. Its market, side and trigger never change, so they may be read before
 * the earlier calls of the connection have executed. Only if the order is not found does {@link #readTarget} wait for those.
 */
final class OrderTargets {
    private OrderTargets() {}

    /** Returns the order if the engine knows it and it passes {@code filter}. */
    static CompletableFuture<OrderState> readTarget(
            WebAccount account, Ticket ticket, long orderId, String clientOrderId, Predicate<OrderState> filter) {
        boolean isReadFinal = ticket.hasEarlierResults();
        return account.session.readOrder(orderId, clientOrderId).thenCompose(known -> {
            if (known.isPresent()) {
                return completedFuture(OrderEndpoints.requireOrder(known.filter(filter)));
            }
            if (!isReadFinal) {
                return ticket.waitForEarlierResults()
                        .thenCompose(_ -> readTarget(account, ticket, orderId, clientOrderId, filter));
            }
            // The archive only selects the error, so later calls need not wait for it.
            ticket.release();
            return OrderEndpoints.findOrder(account, orderId, clientOrderId, filter)
                    .thenApply(_ -> {
                        throw ApiException.fromResultCode(ResultCode.ORDER_NOT_OPEN);
                    });
        });
    }

    /**
     * Fails if the order is known to be in another market. A cancel reduces risk, so it passes if the market cannot be read
     * without delaying other calls. Only a cancel that contradicts an earlier submission waits, for that submission's result.
     */
    static CompletableFuture<Boolean> checkMarket(
            WebAccount account, Ticket ticket, long orderId, String clientOrderId, Market market) {
        return ticket.waitForEarlierSubmissions()
                .thenCompose(_ -> account.placedOrders.isSubmittedInOtherMarket(clientOrderId, market.getId())
                        ? ticket.waitForEarlierResults().exceptionally(_ -> false)
                        : completedFuture(true))
                .thenCompose(_ -> {
                    int placedMarketId = account.placedOrders.findMarketId(orderId, clientOrderId);
                    return placedMarketId == market.getId()
                            ? completedFuture(placedMarketId)
                            : ticket.tryRead(() -> account.session.readOrder(orderId, clientOrderId))
                                    .thenApply(known ->
                                            known.map(OrderState::marketId).orElse(placedMarketId));
                })
                .thenApply(marketId -> {
                    if (marketId != 0 && marketId != market.getId()) {
                        throw new ApiException(
                                ApiException.UNKNOWN_ORDER,
                                "The order is not in the market symbol=" + market.getSymbol() + ".");
                    }
                    return true;
                });
    }
}
