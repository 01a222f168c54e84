package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;

/**
 * Remembers the service delay with which this operator gave up leadership. If the load makes every leader slow, each
 * operator is thereby tried once, and again only at doubling intervals.
 */
final class FailureRecord {
    private static final long MIN_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_RETENTION_NS = TimeUnit.MINUTES.toNanos(16);

    /** A successor that is not slow for this long shows that the load is not the cause. */
    private static final long RECOVERY_NS = TimeUnit.SECONDS.toNanos(10);

    private long delayNs;
    private long retentionNs = MIN_RETENTION_NS;
    private long expiryNs;
    private long lastSlowNs;

    void recordFailure(long serviceDelayNs, long nowNs) {
        delayNs = Math.max(1, serviceDelayNs);
        expiryNs = nowNs + retentionNs;
        lastSlowNs = nowNs;
    }

    void observeLeader(boolean isSlow, long nowNs) {
        if (isSlow) {
            lastSlowNs = nowNs;
        }
        if (nowNs - lastSlowNs > RECOVERY_NS) {
            delayNs = 0;
            retentionNs = MIN_RETENTION_NS;
        } else if (delayNs != 0 && nowNs - expiryNs > 0) {
            delayNs = 0;
            retentionNs = Math.min(2 * retentionNs, MAX_RETENTION_NS);
        }
    }

    /** Returns 0 if no failure is remembered. */
    long getDelayNs() {
        return delayNs;
    }
}
