package com.lucerna.exchange.loadgen.session;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;

/** The monotonic time since time 0, which all processes of a run know as one Unix time. Thread-safe. */
public final class RunClock {
    /** Until the start is known, time 0 lies a year ahead. */
    private volatile long originNs = System.nanoTime() + TimeUnit.DAYS.toNanos(365);

    private volatile long startTimeMs;

    public void setStartTimeMs(long unixTimeMs) {
        long nowNs = System.nanoTime();
        originNs = nowNs
                + Duration.between(Instant.now(), Instant.ofEpochMilli(unixTimeMs))
                        .toNanos();
        startTimeMs = unixTimeMs;
    }

    public long getStartTimeMs() {
        return startTimeMs;
    }

    /** Returns the time since time 0, which is negative before it. */
    public long getRunNs() {
        return System.nanoTime() - originNs;
    }

    public double getRunSeconds() {
        return getRunNs() / 1e9;
    }

    public void sleepUntil(double runSeconds) {
        sleepSeconds(runSeconds - getRunSeconds());
    }

    /** Throws {@link CancellationException} if the thread is interrupted. */
    public static void sleepSeconds(double seconds) {
        try {
            Thread.sleep(Duration.ofNanos((long) (seconds * 1e9)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The thread was interrupted");
        }
    }
}
