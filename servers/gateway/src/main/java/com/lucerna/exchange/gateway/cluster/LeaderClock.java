package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.agrona.concurrent.NanoClock;

/** Extrapolates one of the leader's times from its last status. 0 stands for no time. */
final class LeaderClock {
    private static final long MIN_STEP_MS = 1_000;

    private final NanoClock clock;
    private boolean hasTime;
    private long offsetMs;
    private long offsetAtLastStepMs;

    LeaderClock(NanoClock clock) {
        this.clock = clock;
    }

    /** Returns whether the time has stepped, appeared or disappeared. */
    boolean recordTime(long timeMs) {
        hasTime = timeMs != 0;
        offsetMs = hasTime ? timeMs - NANOSECONDS.toMillis(clock.nanoTime()) : 0;
        boolean hasStepped = Math.abs(offsetMs - offsetAtLastStepMs) >= MIN_STEP_MS;
        if (hasStepped) {
            offsetAtLastStepMs = offsetMs;
        }
        return hasStepped;
    }

    long getTimeMs() {
        return hasTime ? NANOSECONDS.toMillis(clock.nanoTime()) + offsetMs : 0;
    }
}
