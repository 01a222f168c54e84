package com.lucerna.exchange.simulator.check;

import com.lucerna.exchange.simulator.runtime.Scheduler;

/** Counts acknowledgments and measures the longest time without one (P8, P9). */
public final class AcknowledgmentGaps {
    private final Scheduler scheduler;
    private long lastAcknowledgmentMs;
    private long acknowledgedCount;
    private long maxGapMs;

    AcknowledgmentGaps(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void recordAcknowledgment() {
        maxGapMs = getMaxGapMs();
        acknowledgedCount++;
        lastAcknowledgmentMs = scheduler.getNowMs();
    }

    public void restartMeasurement() {
        maxGapMs = 0;
        lastAcknowledgmentMs = scheduler.getNowMs();
    }

    /** Returns the longest gap since {@link #restartMeasurement()}, the present one included. */
    public long getMaxGapMs() {
        return Math.max(maxGapMs, scheduler.getNowMs() - lastAcknowledgmentMs);
    }

    public long getAcknowledgedCount() {
        return acknowledgedCount;
    }
}
