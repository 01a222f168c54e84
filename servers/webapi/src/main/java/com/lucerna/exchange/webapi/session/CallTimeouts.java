package com.lucerna.exchange.webapi.session;

import com.lucerna.exchange.client.SessionGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/** Bounds the waits of a call that precede any effect, so a timeout is a refusal. */
public record CallTimeouts(SessionGroup group) {
    private static final long TIMEOUT_MS = 900;

    /** Follows {@code future}, or fails after the timeout. Unlike with {@code orTimeout}, both are on the group's thread. */
    public <T> CompletableFuture<T> limitWait(CompletableFuture<T> future) {
        return limitWait(future, group::scheduleTask);
    }

    /** {@code scheduler} runs a task after a timeout in milliseconds. */
    static <T> CompletableFuture<T> limitWait(CompletableFuture<T> future, BiConsumer<Long, Runnable> scheduler) {
        if (future.isDone()) {
            return future;
        }
        CompletableFuture<T> limited = future.copy();
        scheduler.accept(TIMEOUT_MS, () -> limited.completeExceptionally(new TimeoutException()));
        return limited;
    }
}
