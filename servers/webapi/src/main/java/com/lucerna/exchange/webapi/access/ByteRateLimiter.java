package com.lucerna.exchange.webapi.access;

import java.util.concurrent.TimeUnit;

/** Limits the bytes that an owner's connections send or get, in proportion to its rate limit. Thread-safe. */
public final class ByteRateLimiter {

    private static final int MIN_REQUESTS_PER_SECOND = 1_000;

    private final long bytesPerRequest;
    private final long maxBurstNs;
    private long bytesPerSecond;
    private long lastChargeNs;
    private long debtNs;
    private boolean hasPaused;

    private ByteRateLimiter(long bytesPerRequest, long maxBurstMs) {
        this.bytesPerRequest = bytesPerRequest;
        maxBurstNs = TimeUnit.MILLISECONDS.toNanos(maxBurstMs);
        bytesPerSecond = bytesPerRequest * MIN_REQUESTS_PER_SECOND;
    }

    /** A call is parsed before any rate limit can refuse it. A request of the limit allows an order, two cancels and a read, of about 500 bytes each. */
    public static ByteRateLimiter createForInput() {
        return new ByteRateLimiter(/* bytesPerRequest= */ 2_000, /* maxBurstMs= */ 250);
    }

    /** A reply costs about 20 microseconds for each 1,000 bytes, so the default limit allows a tenth of a core. */
    public static ByteRateLimiter createForReplies() {
        return new ByteRateLimiter(/* bytesPerRequest= */ 4_000, /* maxBurstMs= */ 4_000);
    }

    public synchronized void setRateLimit(int requestsPerSecond) {
        bytesPerSecond = bytesPerRequest * Math.max(MIN_REQUESTS_PER_SECOND, requestsPerSecond);
    }

    /** Returns whether a connection has had to pause since the last call. */
    public synchronized boolean takePauseFlag() {
        boolean result = hasPaused;
        hasPaused = false;
        return result;
    }

    /** Returns how long the owner must pause. Successive pauses end one after another. */
    public synchronized long chargeBytes(int byteCount, long nowNs) {
        debtNs = debtNs
                - Math.clamp(nowNs - lastChargeNs, 0, debtNs)
                + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        lastChargeNs = nowNs;
        hasPaused |= debtNs > maxBurstNs;
        return Math.max(0, debtNs - maxBurstNs);
    }
}
