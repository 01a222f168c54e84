package com.lucerna.exchange.webapi.order;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.RecentCancels.CancelKey;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the order that an amend or a cancel names. From rules version 4 on, the engine does that as it executes the command.
 * Under earlier rules the order is read first. Its market, side and trigger never change, so they may be read before
 * the earlier calls of the connection have executed. Only if the order is not found does {@link #readTarget} wait for those.
 */
final class OrderTargets {
    private static final Set<Integer> TARGET_ERROR_CODES =
            Set.of(ApiException.NO_SUCH_ORDER, ApiException.BAD_PARAMETER, ApiException.UNREAD_PARAMETER);

    private OrderTargets() {}

    /**
     * Executes a matching command, and fails unless its result is {@code OK}. If no open order matches, {@code errorSelector}
     * reads the order and fails with a more exact error; a failure of that read leaves the engine's error.
     */
    static CompletableFuture<CommandResult> executeMatching(
            Ticket ticket,
            Supplier<CompletableFuture<CommandResult>> submitter,
            Supplier<CompletableFuture<?>> errorSelector) {
        return ticket.submitInOrder(submitter).thenCompose(result -> {
            ticket.release();
            if (result.code() != ResultCode.INVALID_PARAMETER && result.code() != ResultCode.ORDER_NOT_OPEN) {
                OrderResults.checkResult(result);
                return completedFuture(result);
            }
            return errorSelector.get().handle((_, failure) -> {
                throw selectError(result.code(), failure);
            });
        });
    }

    private static ApiException selectError(ResultCode code, @Nullable Throwable failure) {
        ApiException error = failure == null ? null : ApiException.fromFailure(failure);
        if (error != null && TARGET_ERROR_CODES.contains(error.getCode())) {
            return error;
        }
        return code == ResultCode.ORDER_NOT_OPEN
                ? ApiException.fromResultCode(code)
                : new ApiException(
                        ApiException.BAD_PARAMETER, "The order's market, side or trigger differs from the call's.");
    }

    /** Cancels the order of {@code key} whatever its market, and fails unless the result is {@code OK}. */
    static CompletableFuture<CommandResult> cancelInAnyMarket(
            WebAccount account, CancelKey key, Predicate<OrderState> filter) {
        var command = new Commands().cancelOrder(key.orderId(), key.clientOrderId());
        return submitCancel(account, key, () -> account.session.submit(command).getFirst(), filter)
                .thenApply(OrderResults::checkResult);
    }

    static CompletableFuture<CommandResult> cancelInMarket(WebAccount account, CancelKey key, Market market) {
        var command = new Commands()
                .cancelMatchingOrder(key.orderId(), key.clientOrderId(), market.getId(), /* requiresTrigger= */ false);
        return submitCancel(
                        account,
                        key,
                        () -> account.matchingCommands.submitCommand(command),
                        order -> order.marketId() == market.getId())
                .thenApply(result -> {
                    if (result.code() == ResultCode.INVALID_PARAMETER) {
                        throw createMarketError(market);
                    }
                    return OrderResults.checkResult(result);
                });
    }

    /** {@code filter} selects the orders that the command of {@code submitter} can cancel. */
    static CompletableFuture<CommandResult> submitCancel(
            WebAccount account,
            CancelKey key,
            Supplier<CompletableFuture<CommandResult>> submitter,
            Predicate<OrderState> filter) {
        return account.recentCancels.submitCancel(
                key,
                submitter,
                () -> account.limitDescription(
                        account.session
                                .readOrder(key.orderId(), key.clientOrderId())
                                .thenApply(known -> known.or(() ->
                                                account.stream.findClosedOrder(key.orderId(), key.clientOrderId()))
                                        .filter(filter)),
                        Optional.empty()));
    }

    private static ApiException createMarketError(Market market) {
        return new ApiException(
                ApiException.UNKNOWN_ORDER, "The order is not in the market symbol=" + market.getSymbol() + ".");
    }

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
                        throw createMarketError(market);
                    }
                    return true;
                });
    }
}
