package com.lucerna.exchange.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArchiveClockTest {
    private static final long DAY_MS = 86_400_000;

    private long logTimeMs = 100 * DAY_MS;
    private long wallTimeMs = 100 * DAY_MS;
    private long timeNs;
    private final ArchiveClock clock = new ArchiveClock(() -> logTimeMs, () -> wallTimeMs, () -> timeNs, 30);

    @Test
    void expiresNothingEarlyWhileOneClockIsAhead() {
        wallTimeMs = 900 * DAY_MS;
        assertThat(clock.getExpiryTimeMs()).isEqualTo(70 * DAY_MS);
        wallTimeMs = 101 * DAY_MS;
        logTimeMs = 900 * DAY_MS;
        assertThat(clock.getExpiryTimeMs()).isEqualTo(71 * DAY_MS);
    }

    @Test
    void reportsRowsAsExpiredByTheClockThatDeletesThem() {
        wallTimeMs = 110 * DAY_MS;
        assertThat(clock.getRowExpiryTimeMs()).isEqualTo(80 * DAY_MS);
    }

    @Test
    void reportsAStallWhileTheLogTimeIsAhead() {
        logTimeMs += DAY_MS;
        assertThat(clock.measureLagMs()).isZero();
        timeNs += 20_000_000_000L;
        assertThat(clock.measureLagMs()).isEqualTo(20_000);
        logTimeMs++;
        assertThat(clock.measureLagMs()).isZero();
    }
}
