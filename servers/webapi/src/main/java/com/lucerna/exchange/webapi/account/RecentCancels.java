package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.Parameters;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.EpochClock;

/** The successful cancels of one key, so that a client that resends a call after a timeout gets that success. */
public final class RecentCancels {
    /** Exceeds the receive window of a call plus the lifetime of its command. */
    private static final long RETENTION_MS = 12_000;

    /** One order of one signed call. */
    public record CancelKey(String signature, String requestId, long orderId, String clientOrderId) {
        public CancelKey(Parameters call, long orderId, String clientOrderId) {
            this(call.getText("signature"), call.requestId(), orderId, clientOrderId);
        }
    }

    private record Success(CommandResult result, long timeMs) {}

    private final SequencedMap<CancelKey, Success> successes = new LinkedHashMap<>();
    private final EpochClock clock;

    RecentCancels(EpochClock clock) {
        this.clock = clock;
    }

    /** Follows {@code outcome}, but replaces {@code ORDER_NOT_OPEN} with the success of an earlier attempt of {@code key}. */
    public CompletableFuture<CommandResult> resolveOutcome(CancelKey key, CompletableFuture<CommandResult> outcome) {
        // A session's results arrive in order, so the earlier attempt has its entry by then.
        return outcome.whenComplete((_, failure) -> {
                    if (failure != null
                            && (failure.getCause() == null ? failure : failure.getCause())
                                    instanceof ExchangeException.OutcomeUnknown unknown) {
                        var _ = resolveOutcome(key, unknown.getFinalOutcome());
                    }
                })
                .thenApply(result -> resolveResult(key, result));
    }

    private CommandResult resolveResult(CancelKey key, CommandResult result) {
        removeExpiredEntries();
        if (result.isOk()) {
            successes.putLast(key, new Success(result, clock.time()));
        }
        Success earlier = result.code() == ResultCode.ORDER_NOT_OPEN ? successes.get(key) : null;
        return earlier == null ? result : earlier.result();
    }

    void removeExpiredEntries() {
        long nowMs = clock.time();
        while (!successes.isEmpty()
                && Math.abs(nowMs - successes.firstEntry().getValue().timeMs()) > RETENTION_MS) {
            successes.pollFirstEntry();
        }
    }
}
