package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.call.ReceiveWindow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.EpochClock;

/** Submits the cancels of one key, so that a client that resends a call after a timeout gets its first attempt's success. */
public final class RecentCancels {
    /** Exceeds the receive window of a call plus the lifetime of its command. */
    private static final long RETENTION_MS = 12_000;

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

    private record Success(CommandResult result, long timeMs) {}

    private final SequencedMap<CancelKey, Success> successes = new LinkedHashMap<>();
    private final LongHashSet cancelledOrderIds = new LongHashSet();
    private final Map<CancelKey, Integer> pendingCountsByKey = new HashMap<>();
    private final EpochClock clock;

    RecentCancels(EpochClock clock) {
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
                removeExpiredEntries();
                successes.putLast(key, new Success(result, clock.time()));
                cancelledOrderIds.add(result.orderId());
            } else if (failure != null
                    && (failure.getCause() == null ? failure : failure.getCause())
                            instanceof ExchangeException.OutcomeUnknown unknown) {
                var _ = recordOutcome(key, unknown.getFinalOutcome());
            }
        });
    }

    /** The failure of one attempt is not that of the call if another has succeeded or still may. */
    private CompletableFuture<CommandResult> resolveFailure(CancelKey key, Throwable failure) {
        Success success = successes.get(key);
        if (success != null) {
            return CompletableFuture.completedFuture(success.result());
        }
        return CompletableFuture.failedFuture(
                pendingCountsByKey.containsKey(key) ? ApiException.createUnknownOutcome() : failure);
    }

    /** The engine does not keep which call cancelled an order, so any that may have been this one counts. */
    private CompletableFuture<Optional<CommandResult>> findSuccess(
            CancelKey key, Supplier<CompletableFuture<Optional<OrderState>>> orderReader) {
        Success success = successes.get(key);
        if (success != null) {
            return CompletableFuture.completedFuture(Optional.of(success.result()));
        }
        return orderReader
                .get()
                .thenApply(known -> Optional.ofNullable(successes.get(key))
                        .map(Success::result)
                        .or(() -> known.filter(order -> order.status() == OrderStatus.CANCELLED
                                        && order.reason() == OrderReason.CANCEL_REQUESTED
                                        && key.window().allowsExecutionAt(order.updateTimeMs())
                                        && !cancelledOrderIds.contains(order.orderId()))
                                .map(RecentCancels::createResult)));
    }

    private static CommandResult createResult(OrderState order) {
        return new CommandResult(
                0,
                0,
                ResultCode.OK,
                order.status(),
                order.orderId(),
                order.filledLots(),
                0,
                order.filledNotional(),
                order.updateTimeMs(),
                order.reason(),
                Flag.YES);
    }

    void removeExpiredEntries() {
        long nowMs = clock.time();
        while (!successes.isEmpty()
                && Math.abs(nowMs - successes.firstEntry().getValue().timeMs()) > RETENTION_MS) {
            cancelledOrderIds.remove(
                    successes.pollFirstEntry().getValue().result().orderId());
        }
    }
}
