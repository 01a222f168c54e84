package com.lucerna.exchange.webapi;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Bounds the waits of a call that precede any effect, so a timeout is a refusal. */
record CallTimeouts(Executor sessionExecutor) {
    private static final long TIMEOUT_MS = 900;

    /**
     * Follows {@code future}, or fails after the timeout. Both happen on the session thread: with {@code orTimeout}, a
     * timer that lost the race could still run the call's next stage on its own thread.
     */
    <T> CompletableFuture<T> limitWait(CompletableFuture<T> future) {
        if (future.isDone()) {
            return future;
        }
        CompletableFuture<T> limited = future.copy();
        CompletableFuture.delayedExecutor(TIMEOUT_MS, TimeUnit.MILLISECONDS, sessionExecutor)
                .execute(() -> limited.completeExceptionally(new TimeoutException()));
        return limited;
    }
}
