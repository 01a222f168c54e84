package com.lucerna.exchange.webapi;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Bounds the waits of a call that precede any effect, so a timeout is a refusal. */
final class CallTimeouts {
    private CallTimeouts() {}

    /** Follows {@code future}, on its thread, or fails on a timer thread, where no later stage of the call runs. */
    static <T> CompletableFuture<T> limitWait(CompletableFuture<T> future, long timeoutMs) {
        return future.isDone() ? future : future.copy().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }
}
