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

/** Executes the amends and cancels whose order the engine compares with the call's terms. */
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
    static CompletableFuture<CommandResult> cancelInAnyMarket(WebAccount account, CancelKey key) {
        var command = new Commands().cancelOrder(key.orderId(), key.clientOrderId());
        return submitCancel(account, key, command, _ -> true).thenApply(OrderResults::checkResult);
    }

    static CompletableFuture<CommandResult> cancelInMarket(WebAccount account, CancelKey key, Market market) {
        var command = new Commands()
                .cancelMatchingOrder(key.orderId(), key.clientOrderId(), market.getId(), /* requiresTrigger= */ false);
        return submitCancel(account, key, command, order -> order.marketId() == market.getId())
                .thenApply(result -> {
                    if (result.code() == ResultCode.INVALID_PARAMETER) {
                        throw createMarketError(market);
                    }
                    return OrderResults.checkResult(result);
                });
    }

    /** {@code filter} selects the orders that {@code command} can cancel. */
    static CompletableFuture<CommandResult> submitCancel(
            WebAccount account, CancelKey key, Commands command, Predicate<OrderState> filter) {
        return account.recentCancels.submitCancel(
                key,
                () -> account.session.submit(command).getFirst(),
                () -> account.limitDescription(
                        account.session
                                .readOrder(key.orderId(), key.clientOrderId())
                                .thenApply(known -> known.or(
                                                () -> account.findClosedOrder(key.orderId(), key.clientOrderId()))
                                        .filter(filter)),
                        Optional.empty()));
    }

    private static ApiException createMarketError(Market market) {
        return new ApiException(
                ApiException.UNKNOWN_ORDER, "The order is not in the market symbol=" + market.getSymbol() + ".");
    }
}
