package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.webapi.call.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tracks whether one subscription to a feed has started, and whether it still delivers. A silent feed is quiet if a
 * linearizable read finds no event beyond the last one delivered, and is otherwise stalled.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed read counts as no progress.
public final class FeedMonitor {
    /** The period at which the owner calls {@link #checkStall()}. */
    public static final long CHECK_PERIOD_MS = 2_000;

    // Checks are counted in place of time, so that a pause of the gateway's process is no stall.
    private static final int MAX_CHECKS_BEFORE_START = 3;
    private static final int MAX_CHECKS_WITHOUT_PROGRESS = 5;

    private static final long UNKNOWN_SEQUENCE = -1;

    private final Supplier<CompletableFuture<Long>> sequenceReader;
    private final CompletableFuture<Boolean> start = new CompletableFuture<>();

    /** The last event delivered. Before the first, it is the result of the first read after the start. */
    private long deliveredSequence = UNKNOWN_SEQUENCE;

    private boolean hasProgress;
    private boolean isReading;
    private int failedCheckCount;

    /** {@code sequenceReader} reads the sequence number of the feed's last event. */
    public FeedMonitor(Supplier<CompletableFuture<Long>> sequenceReader) {
        this.sequenceReader = sequenceReader;
    }

    /** Completes once every later event will be delivered. */
    public CompletableFuture<Void> waitForStart() {
        return start.thenRun(() -> {
            if (deliveredSequence == UNKNOWN_SEQUENCE) {
                readSequence();
            }
        });
    }

    public void confirmStart() {
        if (!start.isDone()) {
            recordProgress();
            start.complete(true);
        }
    }

    /** Fails those who wait for the start, and returns false if the feed had started. */
    public boolean failStart(ApiException failure) {
        return start.completeExceptionally(failure);
    }

    public boolean hasStarted() {
        return start.state() == CompletableFuture.State.SUCCESS;
    }

    public void recordEvent(long sequence) {
        deliveredSequence = Math.max(deliveredSequence, sequence);
        recordProgress();
        confirmStart();
    }

    public void recordProgress() {
        hasProgress = true;
    }

    /** Returns whether the feed has failed to start, or to make progress, for too many checks. */
    public boolean checkStall() {
        failedCheckCount = hasProgress ? 0 : failedCheckCount + 1;
        hasProgress = false;
        if (!hasStarted()) {
            return failedCheckCount >= MAX_CHECKS_BEFORE_START;
        }
        if (failedCheckCount > 0) {
            readSequence();
        }
        return failedCheckCount >= MAX_CHECKS_WITHOUT_PROGRESS;
    }

    private void readSequence() {
        if (isReading) {
            return;
        }
        isReading = true;
        sequenceReader.get().whenComplete((sequence, failure) -> {
            isReading = false;
            if (failure != null) {
                // The gateway checks an account's rate limit only while it reaches a leader.
                hasProgress |= ApiException.fromFailure(failure).getCode() == ApiException.TOO_MANY_REQUESTS;
            } else if (deliveredSequence == UNKNOWN_SEQUENCE || sequence <= deliveredSequence) {
                recordEvent(sequence);
            }
        });
    }
}
