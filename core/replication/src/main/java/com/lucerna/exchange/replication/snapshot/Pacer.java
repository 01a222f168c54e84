package com.lucerna.exchange.replication.snapshot;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Spreads I/O evenly over time. */
public final class Pacer {
    public static final long BYTES_PER_MIB = 1 << 20;

    /** Makes up for a late wake-up, without allowing a burst after an idle period. */
    private static final long MAX_CREDIT_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final NanoClock clock;
    private long bytesPerSecond;
    private long readyAtNs;

    public Pacer(NanoClock clock, long bytesPerSecond) {
        this.clock = clock;
        this.bytesPerSecond = bytesPerSecond;
        readyAtNs = clock.nanoTime();
    }

    public void raiseRate(long minBytesPerSecond) {
        bytesPerSecond = Math.max(bytesPerSecond, minBytesPerSecond);
    }

    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    public boolean isReady() {
        return clock.nanoTime() >= readyAtNs;
    }

    /** Accounts for I/O that is about to start. */
    public void consumeBytes(int byteCount) {
        readyAtNs = Math.max(readyAtNs, clock.nanoTime() - MAX_CREDIT_NS)
                + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
}
