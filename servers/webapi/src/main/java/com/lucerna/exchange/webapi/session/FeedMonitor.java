package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.webapi.call.ApiException;
import java.util.concurrent.CompletableFuture;

/** Tracks whether one subscription to a feed has started, and whether it still delivers events or heartbeats. */
public final class FeedMonitor {
    /** The period at which the owner calls {@link #checkStall()}. */
    public static final long CHECK_PERIOD_MS = 2_000;

    // Checks are counted in place of time, so that a pause of the gateway's process is no stall.
    private static final int MAX_CHECKS_BEFORE_START = 3;
    private static final int MAX_CHECKS_WITHOUT_PROGRESS = 5;

    private final CompletableFuture<Boolean> start = new CompletableFuture<>();

    private boolean hasProgress;
    private int failedCheckCount;

    /** Completes once every later event will be delivered. */
    public CompletableFuture<Void> waitForStart() {
        return start.thenRun(() -> {});
    }

    /** Fails those who wait for the start, and returns false if the feed had started. */
    public boolean failStart(ApiException failure) {
        return start.completeExceptionally(failure);
    }

    public boolean hasStarted() {
        return start.state() == CompletableFuture.State.SUCCESS;
    }

    /** Records the feed's start, an event or a heartbeat. */
    public void recordProgress() {
        hasProgress = true;
        start.complete(true);
    }

    /** Returns whether the feed has failed to start, or to make progress, for too many checks. */
    public boolean checkStall() {
        failedCheckCount = hasProgress ? 0 : failedCheckCount + 1;
        hasProgress = false;
        return failedCheckCount >= (hasStarted() ? MAX_CHECKS_WITHOUT_PROGRESS : MAX_CHECKS_BEFORE_START);
    }
}
