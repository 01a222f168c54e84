package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;

/**
 * Remembers the service delay with which this operator gave up leadership. If the load makes every leader slow, or a fault
 * shows only in a preferred operator that leads, each operator is thereby tried again only at doubling intervals.
 */
final class FailureRecord {
    private static final long MIN_BACKOFF_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_BACKOFF_NS = TimeUnit.MINUTES.toNanos(16);

    /** A successor that is not slow for this long shows that the load is not the cause. */
    private static final long RECOVERY_NS = TimeUnit.SECONDS.toNanos(10);

    private long delayNs;
    private long backoffNs;
    private long failureNs;
    private long lastSlowNs;

    void recordFailure(long serviceDelayNs, long nowNs) {
        delayNs = serviceDelayNs;
        backoffNs = Math.clamp(nowNs - failureNs < 2 * backoffNs ? 2 * backoffNs : 0, MIN_BACKOFF_NS, MAX_BACKOFF_NS);
        failureNs = nowNs;
        lastSlowNs = nowNs;
    }

    void observeLeader(boolean isSlow, long nowNs) {
        lastSlowNs = isSlow ? nowNs : lastSlowNs;
        delayNs = nowNs - lastSlowNs <= RECOVERY_NS && isBackingOff(nowNs) ? delayNs : 0;
    }

    boolean isBackingOff(long nowNs) {
        return backoffNs > 0 && nowNs - failureNs < backoffNs;
    }

    /** Returns 0 if no failure is remembered. */
    long getDelayNs() {
        return delayNs;
    }
}
