package com.lucerna.exchange.webapi.access;

import java.util.concurrent.TimeUnit;

/**
 * Paces the bytes that an owner's connections send. A call is parsed before any rate limit can refuse it, on a thread that serves
 * everyone. Thread-safe.
 */
public final class InputBudget {
    /** A request of the rate limit allows an order, two cancels and a read, of about 500 bytes each. */
    private static final long BYTES_PER_REQUEST = 2_000;

    private static final int MIN_REQUESTS_PER_SECOND = 1_000;
    private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private long bytesPerSecond = BYTES_PER_REQUEST * MIN_REQUESTS_PER_SECOND;
    private long lastChargeNs;
    private long debtNs;
    private boolean hasPaused;

    public synchronized void setRateLimit(int requestsPerSecond) {
        bytesPerSecond = BYTES_PER_REQUEST * Math.max(MIN_REQUESTS_PER_SECOND, requestsPerSecond);
    }

    /** Returns whether a connection has had to pause since the last call. */
    public synchronized boolean takePauseFlag() {
        boolean result = hasPaused;
        hasPaused = false;
        return result;
    }

    /** Returns how long the connection that sent the bytes must pause. Successive pauses end one after another. */
    synchronized long chargeBytes(int byteCount, long nowNs) {
        debtNs = debtNs
                - Math.clamp(nowNs - lastChargeNs, 0, debtNs)
                + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        lastChargeNs = nowNs;
        hasPaused |= debtNs > MAX_BURST_NS;
        return Math.max(0, debtNs - MAX_BURST_NS);
    }
}
