package com.lucerna.exchange.client;

/**
 * The offset of the exchange's clock from the monotonic clock of a session's thread. A sample that is read late is too low by
 * its delay, and requests would then expire early; but the exchange's clock can also step back.
 */
final class TimeEstimate {
    /** Two consecutive samples that differ by no more than this confirm each other. */
    private static final int MAX_JITTER_MS = 250;

    private final SessionGroup group;
    private boolean hasSample;
    private long offsetMs;

    /** The highest offset since the last confirmed one. */
    private long peakOffsetMs;

    TimeEstimate(SessionGroup group) {
        this.group = group;
    }

    long getTimeMs(long monotonicMs) {
        return monotonicMs + offsetMs;
    }

    /** Takes a gateway's time. The offset stays if the frame's wait for this thread explains the difference. */
    void addSample(long timeMs) {
        long minOffsetMs = timeMs - group.readClockMs();
        long maxOffsetMs = timeMs - group.getStallStartMs();
        long previousOffsetMs = hasSample ? offsetMs : minOffsetMs;
        offsetMs = Math.clamp(previousOffsetMs, minOffsetMs, Math.max(minOffsetMs, maxOffsetMs));
        peakOffsetMs = Math.abs(offsetMs - previousOffsetMs) <= MAX_JITTER_MS
                ? Math.max(previousOffsetMs, offsetMs)
                : Math.max(peakOffsetMs, offsetMs);
        hasSample = true;
    }

    /** Undoes the unconfirmed samples, which the network may have delayed, as far as the time of an expired request contradicts them. */
    void handleExpiry(long resultTimeMs) {
        offsetMs = Math.max(offsetMs, Math.min(peakOffsetMs, resultTimeMs - group.readClockMs()));
    }
}
