package com.lucerna.exchange.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The time that one blocking call has left to wait for final outcomes and to repeat what was refused. */
final class CallDeadline {
    private static final int MIN_RETRY_DELAY_MS = 50;

    private final long deadlineNs;

    CallDeadline(Duration timeout) {
        deadlineNs = System.nanoTime() + timeout.toNanos();
    }

    boolean hasPassed() {
        return deadlineNs - System.nanoTime() <= 0;
    }

    /** Waits for a command's result, beyond an {@code OutcomeUnknown}, which is thrown only at the deadline. */
    CommandResult awaitFinalResult(CompletableFuture<CommandResult> outcome) {
        try {
            return ExchangeClient.awaitResult(outcome);
        } catch (ExchangeException.OutcomeUnknown unknown) {
            CompletableFuture<CommandResult> finalOutcome = unknown.getFinalOutcome();
            boolean isKnown = finalOutcome
                    .handle((_, failure) -> !(failure instanceof ExchangeException.SessionFailed))
                    .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join();
            if (!isKnown) {
                throw unknown;
            }
            return ExchangeClient.awaitResult(finalOutcome);
        }
    }

    /** Returns whether {@code future} completes before the deadline. */
    boolean awaitCompletion(CompletableFuture<?> future) {
        return future.handle((_, _) -> true)
                .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Waits for the refusal's retry time, or returns false at once if a retry cannot succeed before the deadline. */
    boolean awaitRetry(ExchangeException.Refused refusal) {
        long delayNs = TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_RETRY_DELAY_MS, refusal.getRetryAfterMs()));
        if (refusal.getRefusal() == Refusal.DISK_FULL
                || refusal.getRefusal() == Refusal.NO_ARCHIVE
                || deadlineNs - System.nanoTime() <= delayNs
                || Thread.currentThread().isInterrupted()) {
            return false;
        }
        LockSupport.parkNanos(delayNs);
        return true;
    }
}
