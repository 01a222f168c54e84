package com.lucerna.exchange.webapi.order;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.ReceiveWindow;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt of a cancel of all orders or stops. A late repeat of a signature cancels no order that is newer than the first attempt,
 * because its client may have placed it after a reply. An attempt after its receive window cancels nothing. Both succeed only if no selected order stays open.
 */
final class CancelAllCall {
    /** Earlier rules keep no call ids, so each attempt within the receive window executes. */
    private static final int MIN_RULES_VERSION = 6;

    /** Bounds the read by which earlier rules answer an attempt after its receive window. */
    private static final int MAX_READ_ORDER_COUNT = 1_000;

    private final WebAccount account;
    private final ReceiveWindow window;
    private final long callId;
    private final int marketId;

    /** {@code endpoint} enters the call id, because a signature does not cover it. */
    CancelAllCall(WebAccount account, String endpoint, Parameters call, int marketId) {
        this.account = account;
        this.marketId = marketId;
        window = ReceiveWindow.fromParameters(call);
        callId = ByteBuffer.wrap(
                        new Hmac(call.getSignature("signature")).computeTag(endpoint.getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }

    /** Fails unless no selected order is open afterwards. */
    CompletableFuture<?> cancelOrders(Ticket ticket, boolean sparesStops) {
        return account.matchingCommands
                .checkSupport(MIN_RULES_VERSION)
                .thenCompose(isSupported -> ticket.submitInOrder(() -> isSupported
                        ? cancelWithCallId(ticket, sparesStops)
                        : cancelWithoutCallId(ticket, sparesStops)));
    }

    private CompletableFuture<Boolean> cancelWithCallId(Ticket ticket, boolean sparesStops) {
        long nowMs = account.clock.time();
        boolean isExpired = !window.containsTime(nowMs);
        return account.matchingCommands.submitCommand(
                createCommand(sparesStops, isExpired),
                result -> {
                    if (isExpired && result.value() > 0 && result.isOk()) {
                        throw window.createTimeError(nowMs);
                    }
                    checkResult(result, result.value());
                    return completedFuture(true);
                },
                // A second command would also cancel the order of a later call of the connection.
                refusal -> ticket.hasLaterCall()
                        ? CompletableFuture.failedFuture(refusal)
                        : ticket.submitInOrder(() -> cancelWithoutCallId(ticket, sparesStops)));
    }

    private CompletableFuture<Boolean> cancelWithoutCallId(Ticket ticket, boolean sparesStops) {
        long nowMs = account.clock.time();
        if (window.containsTime(nowMs)) {
            return OrderResults.executeCommand(
                            account,
                            sparesStops
                                    ? new Commands().cancelAllOrdersSparingStops(marketId, SideFilter.BOTH)
                                    : new Commands().cancelAllOrders(marketId, SideFilter.BOTH))
                    .thenApply(_ -> true);
        }
        return ticket.waitForEarlierResults()
                .thenCompose(
                        _ -> account.limitLists(() -> account.session.readOpenOrders(marketId, MAX_READ_ORDER_COUNT)))
                .handle((orders, failure) -> {
                    if (failure != null
                            || orders.size() > MAX_READ_ORDER_COUNT
                            || orders.stream().anyMatch(order -> !sparesStops || order.triggerPriceTicks() == 0)) {
                        throw window.createTimeError(nowMs);
                    }
                    return true;
                });
    }

    /**
     * Fails unless this attempt may cancel the {@code orders} that it has read before. A late repeat may if they all precede the
     * first attempt, which can have ended between its record and its cancels.
     */
    CompletableFuture<?> recordCall(List<OrderState> orders) {
        return account.matchingCommands
                .checkSupport(MIN_RULES_VERSION)
                .thenCompose(isSupported -> isSupported
                        ? account.matchingCommands.submitCommand(
                                createCommand(/* sparesStops= */ false, /* isDryRun= */ true),
                                result -> {
                                    boolean hasNewerOrder =
                                            orders.stream().anyMatch(order -> order.orderId() > result.orderId());
                                    checkResult(result, hasNewerOrder ? orders.size() : 0);
                                    return completedFuture(true);
                                },
                                _ -> completedFuture(true))
                        : completedFuture(true));
    }

    private Commands createCommand(boolean sparesStops, boolean isDryRun) {
        return new Commands()
                .cancelAllOrdersOnce(callId, window.computeRepeatDeadlineMs(), marketId, sparesStops, isDryRun);
    }

    private void checkResult(CommandResult result, long orderCount) {
        if (result.code() != ResultCode.ALREADY_EXISTS) {
            OrderResults.checkResult(result);
        } else if (orderCount > 0) {
            throw new ApiException(
                    ApiException.BAD_TIMESTAMP,
                    "Orders were placed after an earlier call with this signature, so this attempt cancelled nothing. "
                            + orderCount
                            + " orders are open. To cancel them, sign the call with a timestamp other than "
                            + window.timestampMs() + ".");
        }
    }
}
