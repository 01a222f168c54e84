package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The result latencies that are normal for a shard. An overload cannot raise them, and neither can one slow second. */
final class LatencyRange {
    private static final long WINDOW_NS = SECONDS.toNanos(1);
    private static final long MAX_NORMAL_NS = MILLISECONDS.toNanos(250);

    private long windowStartNs;
    private long windowMinNs = Long.MAX_VALUE;
    private long windowMaxNs;
    private long previousMaxNs;
    private long minNs;
    private long maxNs;

    LatencyRange(long nowNs) {
        windowStartNs = nowNs;
    }

    void recordLatency(long latencyNs) {
        windowMinNs = Math.min(windowMinNs, latencyNs);
        windowMaxNs = Math.max(windowMaxNs, latencyNs);
    }

    void pollTimers(long nowNs, boolean isOverloaded) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            long peakNs = Math.min(windowMaxNs, isOverloaded ? maxNs : MAX_NORMAL_NS);
            maxNs = Math.min(peakNs, previousMaxNs);
            minNs = Math.min(windowMinNs, isOverloaded ? minNs : maxNs);
            previousMaxNs = peakNs;
            windowMinNs = Long.MAX_VALUE;
            windowMaxNs = 0;
            windowStartNs = nowNs;
        }
    }

    /** Returns the latency without a queue: the lowest of the last second. */
    long getMinNs() {
        return minNs;
    }

    /** Returns the latency with jitter: the lower of the peaks of the last two seconds. */
    long getMaxNs() {
        return maxNs;
    }
}
