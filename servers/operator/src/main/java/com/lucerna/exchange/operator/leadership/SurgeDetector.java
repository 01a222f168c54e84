package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;

/** Detects that the leader verifies entries at a much higher rate than in the last minute. */
final class SurgeDetector {
    private static final long RECENT_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long USUAL_WINDOW_NS = TimeUnit.MINUTES.toNanos(1);
    private static final double MIN_RATE_RATIO = 1.25;

    /** About 100,000 requests a second. A lighter load explains no delay. */
    private static final double MIN_BYTES_PER_SECOND = 4e6;

    private long lastVerifiedBytes;
    private long observedNs;
    private double recentBytesPerSecond;
    private double usualBytesPerSecond;

    /** Takes the total {@code verifiedBytes}, {@code elapsedNs} after the previous sample, and returns whether load surges. */
    boolean addSample(long verifiedBytes, long elapsedNs) {
        double bytesPerSecond = (verifiedBytes - lastVerifiedBytes) * 1e9 / Math.max(1, elapsedNs);
        lastVerifiedBytes = verifiedBytes;
        observedNs = Math.clamp(observedNs + elapsedNs, 1, USUAL_WINDOW_NS);
        recentBytesPerSecond +=
                (bytesPerSecond - recentBytesPerSecond) * Math.min(1, (double) elapsedNs / RECENT_WINDOW_NS);
        usualBytesPerSecond += (bytesPerSecond - usualBytesPerSecond) * Math.min(1, (double) elapsedNs / observedNs);
        return recentBytesPerSecond > Math.max(MIN_BYTES_PER_SECOND, MIN_RATE_RATIO * usualBytesPerSecond);
    }
}
