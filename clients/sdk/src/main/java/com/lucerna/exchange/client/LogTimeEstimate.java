package com.lucerna.exchange.client;

/**
 * The offset of the exchange's clock from the monotonic clock of a session's thread. A sample that is read late is too low by
 * its delay, and requests would then expire early; but the exchange's clock can also step back.
 */
final class LogTimeEstimate {
    private final SessionGroup group;
    private boolean hasSample;
    private long offsetMs;
    private long previousOffsetMs;

    LogTimeEstimate(SessionGroup group) {
        this.group = group;
    }

    /** Reads the clock, because a submit may be the thread's first action after a pause. */
    long getTimeMs() {
        return group.readClockMs() + offsetMs;
    }

    /** Takes a gateway's time. The offset stays if the frame's wait for this thread explains the difference. */
    void addSample(long timeMs) {
        long minOffsetMs = timeMs - group.readClockMs();
        long maxOffsetMs = timeMs - group.getPreviousCycleMs();
        previousOffsetMs = hasSample ? offsetMs : minOffsetMs;
        offsetMs = Math.clamp(previousOffsetMs, minOffsetMs, Math.max(minOffsetMs, maxOffsetMs));
        hasSample = true;
    }

    /** Undoes the last sample, which the network may have delayed, as far as the time of an expired request contradicts it. */
    void handleExpiry(long resultTimeMs) {
        offsetMs = Math.max(offsetMs, Math.min(previousOffsetMs, resultTimeMs - group.readClockMs()));
    }
}
