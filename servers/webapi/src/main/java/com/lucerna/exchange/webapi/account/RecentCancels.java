package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.ReceiveWindow;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;

/** Submits the cancels of one key, so that a client that resends a call after a timeout gets its first attempt's success. */
public final class RecentCancels {

    /** One order of one signed call. */
    public record CancelKey(
            String signature, String requestId, ReceiveWindow window, long orderId, String clientOrderId) {
        public CancelKey(Parameters call, long orderId, String clientOrderId) {
            this(
                    call.getText("signature"),
                    call.requestId(),
                    ReceiveWindow.fromParameters(call),
                    orderId,
                    clientOrderId);
        }
    }

    private final int keyId;
    private final CancelSuccesses successes;
    private final Map<CancelKey, Integer> pendingCountsByKey = new HashMap<>();
    private final EpochClock clock;

    RecentCancels(int keyId, CancelSuccesses successes, EpochClock clock) {
        this.keyId = keyId;
        this.successes = successes;
        this.clock = clock;
    }

    /**
     * Calls {@code submitter} before it returns, unless the receive window has passed. A late call, and one whose order is not
     * open, gets the success of an earlier attempt.
     *
     * @param orderReader reads the order that the call may cancel, to recognize an attempt through another gateway
     */
    public CompletableFuture<CommandResult> submitCancel(
            CancelKey key,
            Supplier<CompletableFuture<CommandResult>> submitter,
            Supplier<CompletableFuture<Optional<OrderState>>> orderReader) {
        long nowMs = clock.time();
        if (!key.window().containsTime(nowMs)) {
            return findSuccess(key, orderReader)
                    .thenApply(success -> success.orElseThrow(() -> key.window().createTimeError(nowMs)))
                    .exceptionallyCompose(failure -> resolveFailure(key, failure));
        }
        // A session's results arrive in order, so an earlier attempt has its entry by then.
        return recordOutcome(key, submitter.get())
                .exceptionallyCompose(failure -> resolveFailure(key, failure))
                .thenCompose(result -> result.code() == ResultCode.ORDER_NOT_OPEN
                        ? findSuccess(key, orderReader).thenApply(success -> success.orElse(result))
                        : CompletableFuture.completedFuture(result));
    }

    private CompletableFuture<CommandResult> recordOutcome(CancelKey key, CompletableFuture<CommandResult> outcome) {
        pendingCountsByKey.merge(key, 1, Integer::sum);
        return outcome.whenComplete((result, failure) -> {
            pendingCountsByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
            if (failure == null && result.isOk()) {
                successes.addSuccess(keyId, key, result);
            } else if (failure != null
                    && (failure.getCause() == null ? failure : failure.getCause())
                            instanceof ExchangeException.OutcomeUnknown unknown) {
                var _ = recordOutcome(key, unknown.getFinalOutcome());
            }
        });
    }

    /** The failure of one attempt is not that of the call if another has succeeded or still may. */
    private CompletableFuture<CommandResult> resolveFailure(CancelKey key, Throwable failure) {
        Optional<CommandResult> success = successes.findSuccess(keyId, key);
        if (success.isPresent()) {
            return CompletableFuture.completedFuture(success.get());
        }
        return CompletableFuture.failedFuture(
                pendingCountsByKey.containsKey(key) ? ApiException.createUnknownOutcome() : failure);
    }

    /** The engine does not keep which call cancelled an order, so any that may have been this one counts. */
    private CompletableFuture<Optional<CommandResult>> findSuccess(
            CancelKey key, Supplier<CompletableFuture<Optional<OrderState>>> orderReader) {
        Optional<CommandResult> success = successes.findSuccess(keyId, key);
        if (success.isPresent()) {
            return CompletableFuture.completedFuture(success);
        }
        return orderReader
                .get()
                .thenApply(known -> successes
                        .findSuccess(keyId, key)
                        .or(() -> known.filter(order -> order.status() == OrderStatus.CANCELLED
                                        && order.reason() == OrderReason.CANCEL_REQUESTED
                                        && key.window().allowsExecutionAt(order.updateTimeMs())
                                        && !successes.hasCancelled(order.orderId()))
                                .map(order -> CancelSuccesses.createResult(
                                        order.orderId(),
                                        order.filledLots(),
                                        order.filledNotional(),
                                        order.updateTimeMs()))));
    }
}
