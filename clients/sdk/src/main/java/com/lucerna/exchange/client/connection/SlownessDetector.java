package com.lucerna.exchange.client.connection;

/**
 * Detects that a session's requests take much longer than usual, from periodic samples of its oldest unanswered
 * request. One request counts once, so a failover or an outage, which delays the same request throughout, is not
 * slowness.
 */
final class SlownessDetector {
    private static final double SLOW_AGE_FACTOR = 3;
    private static final int MIN_SLOW_AGE_MS = 20;
    /** The weight of one sample in {@link #usualAgeMs}. */
    private static final double SAMPLE_WEIGHT = 1.0 / 256;

    private static final int SLOW_REQUEST_COUNT = 4;
    private static final int WINDOW_MS = 1_000;

    private double usualAgeMs = Double.NaN;
    private long lastSlowSequence = -1;
    private long windowStartMs;
    private int slowRequestCount;

    /** Returns true if this sample completes {@link #SLOW_REQUEST_COUNT} slow requests in {@link #WINDOW_MS}. */
    boolean addSample(long sequence, long ageMs, long nowMs) {
        if (Double.isNaN(usualAgeMs)) {
            usualAgeMs = (double) ageMs;
        }
        double slowAgeMs = Math.max(MIN_SLOW_AGE_MS, SLOW_AGE_FACTOR * usualAgeMs);
        usualAgeMs += SAMPLE_WEIGHT * (Math.min((double) ageMs, slowAgeMs) - usualAgeMs);
        if (ageMs <= slowAgeMs || sequence == lastSlowSequence) {
            return false;
        }
        lastSlowSequence = sequence;
        if (slowRequestCount == 0 || nowMs - windowStartMs > WINDOW_MS) {
            windowStartMs = nowMs;
            slowRequestCount = 0;
        }
        slowRequestCount = (slowRequestCount + 1) % SLOW_REQUEST_COUNT;
        return slowRequestCount == 0;
    }
}
