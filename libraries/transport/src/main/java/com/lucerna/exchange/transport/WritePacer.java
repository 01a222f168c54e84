package com.lucerna.exchange.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;

/**
 * Limits a link to two small writes in each round trip (journal/write-pacing.md). Too many packets lengthen the round trip,
 * so the links of a congested host send fewer and larger ones. A write after an idle interval never waits.
 */
final class WritePacer {
    /** A path that has been this fast is within one host or switch, where a wait would cost more than the packets do. */
    private static final long MIN_PACED_ROUND_TRIP_NS = MICROSECONDS.toNanos(200);

    private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(4);
    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final int MAX_DELAYED_BYTES = 32 << 10;

    /** Idle intervals allow this many further writes at once, so that a short exchange of messages is not delayed. */
    private static final int MAX_SAVED_WRITE_COUNT = 3;

    private final NanoClock clock;
    private final Supplier<RoundTripTimes> roundTripReader;
    private boolean isEnabled = true;
    private long lastWriteNs;
    private long lastSampleNs;
    private long intervalNs;
    private long dueNs;

    WritePacer(NanoClock clock, Supplier<RoundTripTimes> roundTripReader) {
        this.clock = clock;
        this.roundTripReader = roundTripReader;
        lastSampleNs = clock.nanoTime() - SAMPLE_INTERVAL_NS;
        lastWriteNs = lastSampleNs;
        dueNs = lastSampleNs;
    }

    /** Counts a write of {@code byteCount} and returns true, or returns false if it must wait until {@link #getDueNs}. */
    boolean tryStartWrite(int byteCount) {
        if (!isEnabled) {
            return true;
        }
        long nowNs = clock.nanoTime();
        if (nowNs - lastWriteNs < MAX_INTERVAL_NS && nowNs - lastSampleNs >= SAMPLE_INTERVAL_NS) {
            lastSampleNs = nowNs;
            RoundTripTimes roundTrip = roundTripReader.get();
            isEnabled = roundTrip.minNs() >= MIN_PACED_ROUND_TRIP_NS;
            intervalNs = isEnabled ? Math.min(MAX_INTERVAL_NS, roundTrip.smoothedNs() / 2) : 0;
        }
        if (nowNs - dueNs < 0 && byteCount < MAX_DELAYED_BYTES) {
            return false;
        }
        lastWriteNs = nowNs;
        dueNs = nowNs + intervalNs - Math.clamp(nowNs - dueNs, 0, MAX_SAVED_WRITE_COUNT * intervalNs);
        return true;
    }

    long getDueNs() {
        return dueNs;
    }
}
