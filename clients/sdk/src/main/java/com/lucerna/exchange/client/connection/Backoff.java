package com.lucerna.exchange.client.connection;

/** The budget of an action that costs a TLS handshake. Its interval doubles with each use, and has jitter. */
final class Backoff {
    private final ConnectionContext context;
    private final int minIntervalMs;
    private final int maxIntervalMs;
    private int intervalMs;
    private long nextUseMs = Long.MIN_VALUE;

    Backoff(ConnectionContext context, int minIntervalMs, int maxIntervalMs) {
        this.context = context;
        this.minIntervalMs = minIntervalMs;
        this.maxIntervalMs = maxIntervalMs;
        intervalMs = minIntervalMs;
    }

    boolean isDue() {
        return context.getNowMs() >= nextUseMs;
    }

    /** Makes the next use wait for one to two intervals. The interval starts over if the action was not needed for two more. */
    void recordUse() {
        long nowMs = context.getNowMs();
        if (nowMs > nextUseMs + 2L * intervalMs) {
            intervalMs = minIntervalMs;
        }
        nextUseMs = nowMs + context.random.nextInt(intervalMs, 2 * intervalMs);
        intervalMs = Math.min(2 * intervalMs, maxIntervalMs);
    }

    void reset() {
        intervalMs = minIntervalMs;
        nextUseMs = Long.MIN_VALUE;
    }
}
