package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe token bucket that holds one second of its rate, kept as the time at which it is full again. */
final class TokenBucket {
    private static final long CAPACITY_NS = SECONDS.toNanos(1);

    private final AtomicLong fullAtNs;
    private volatile long tokenIntervalNs;

    TokenBucket(long nowNs) {
        fullAtNs = new AtomicLong(nowNs);
    }

    void setRate(long tokensPerSecond) {
        tokenIntervalNs = CAPACITY_NS / tokensPerSecond;
    }

    /**
     * Takes the tokens and returns 0, or takes none and returns the time until they are available. A full bucket
     * grants any count and goes into debt, so that every valid frame can be admitted eventually.
     */
    long tryAcquire(int tokenCount, long nowNs) {
        long costNs = tokenCount * tokenIntervalNs;
        while (true) {
            long previousFullAtNs = fullAtNs.get();
            long debtNs = Math.max(0, previousFullAtNs - nowNs);
            long waitNs = Math.min(debtNs, debtNs + costNs - CAPACITY_NS);
            if (waitNs > 0) {
                return waitNs;
            }
            if (fullAtNs.compareAndSet(previousFullAtNs, nowNs + debtNs + costNs)) {
                return 0;
            }
        }
    }

    /** Takes the tokens even if the bucket does not hold them. */
    void acquireOnCredit(int tokenCount, long nowNs) {
        long costNs = tokenCount * tokenIntervalNs;
        fullAtNs.updateAndGet(previousFullAtNs -> nowNs + Math.max(0, previousFullAtNs - nowNs) + costNs);
    }

    boolean isOverdrawn(long nowNs) {
        return getRefillTimeNs(nowNs) > CAPACITY_NS;
    }

    /** Returns the time until the bucket is full, which is negative if it has been full for a while. */
    long getRefillTimeNs(long nowNs) {
        return fullAtNs.get() - nowNs;
    }

    /** Returns the number of tokens that the rate supplies in {@code durationNs}. */
    long getTokenCount(long durationNs) {
        return durationNs / Math.max(1, tokenIntervalNs);
    }
}
