package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.sbe.ResultCode;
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
        return ticket.submitInOrder(() -> {
            long nowMs = account.clock.time();
            boolean isExpired = !window.containsTime(nowMs);
            return submitCommand(sparesStops, isExpired).thenAccept(result -> {
                if (isExpired && result.value() > 0 && result.isOk()) {
                    throw window.createTimeError(nowMs);
                }
                checkResult(result, result.value());
            });
        });
    }

    /**
     * Fails unless this attempt may cancel the {@code orders} that it has read before. A late repeat may if they all precede the
     * first attempt, which can have ended between its record and its cancels.
     */
    CompletableFuture<?> recordCall(List<OrderState> orders) {
        return submitCommand(/* sparesStops= */ false, /* isDryRun= */ true).thenAccept(result -> {
            boolean hasNewerOrder = orders.stream().anyMatch(order -> order.orderId() > result.orderId());
            checkResult(result, hasNewerOrder ? orders.size() : 0);
        });
    }

    private CompletableFuture<CommandResult> submitCommand(boolean sparesStops, boolean isDryRun) {
        return account.session
                .submit(new Commands()
                        .cancelAllOrdersOnce(callId, window.computeRepeatDeadlineMs(), marketId, sparesStops, isDryRun))
                .getFirst();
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
