package com.lucerna.exchange.archive;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/** An archive's view of time. Either its own clock or the log time may be wrong. Thread-safe. */
public final class ArchiveClock {
    private final LongSupplier logTimeSupplier;
    private final EpochClock wallClock;
    private final NanoClock nanoClock;
    private final int retentionDays;
    private long seenLogTimeMs;
    private long lastChangeNs;

    /** {@code logTimeSupplier} returns the time of the last archived entry. */
    public ArchiveClock(LongSupplier logTimeSupplier, EpochClock wallClock, NanoClock nanoClock, int retentionDays) {
        this.logTimeSupplier = logTimeSupplier;
        this.wallClock = wallClock;
        this.nanoClock = nanoClock;
        this.retentionDays = retentionDays;
        lastChangeNs = nanoClock.nanoTime();
    }

    /** Returns the time before which files may be deleted, because they have expired by both clocks. */
    public long getExpiryTimeMs() {
        return subtractRetention(Math.min(wallClock.time(), logTimeSupplier.getAsLong()));
    }

    /** Returns the time before which the index may lack rows. RocksDB deletes them by the wall clock alone. */
    public long getRowExpiryTimeMs() {
        return subtractRetention(wallClock.time());
    }

    private long subtractRetention(long nowMs) {
        return retentionDays == 0 ? 0 : Math.max(0, nowMs - TimeUnit.DAYS.toMillis(retentionDays));
    }

    /** Returns the age of the last entry, which is at least the time since a call first saw it. */
    public synchronized long measureLagMs() {
        long logTimeMs = logTimeSupplier.getAsLong();
        if (logTimeMs != seenLogTimeMs) {
            seenLogTimeMs = logTimeMs;
            lastChangeNs = nanoClock.nanoTime();
        }
        return Math.max(
                wallClock.time() - logTimeMs, TimeUnit.NANOSECONDS.toMillis(nanoClock.nanoTime() - lastChangeNs));
    }
}
