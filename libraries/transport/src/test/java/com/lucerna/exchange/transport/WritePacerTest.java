package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacerTest {
    private final CachedNanoClock clock = new CachedNanoClock();
    private RoundTripTimes roundTrip = new RoundTripTimes(1_000_000, 1_000_000);
    private final WritePacer pacer = new WritePacer(clock, () -> roundTrip);

    @ParameterizedTest(name = "minUs={0} smoothedUs={1} byteCount={2}")
    @CsvSource({"20, 5000, 100, 10000", "700, 2000, 100, 1000", "700, 900000, 100, 250", "700, 2000, 32768, 10000"})
    void limitsSmallWritesOnSlowPaths(long minUs, long smoothedUs, int byteCount, int expectedCount) {
        roundTrip = new RoundTripTimes(minUs * 1_000, smoothedUs * 1_000);
        countWritesInOneSecond(100_000, byteCount);

        assertThat(countWritesInOneSecond(100_000, byteCount)).isEqualTo(expectedCount);
    }

    @Test
    void followsTheRoundTripInBothDirections() {
        assertThat(countWritesInOneSecond(100_000, 100)).isBetween(2_000, 2_003);
        roundTrip = new RoundTripTimes(1_000_000, 4_000_000);
        assertThat(countWritesInOneSecond(100_000, 100)).isBetween(499, 540);
        roundTrip = new RoundTripTimes(1_000_000, 1_000_000);
        assertThat(countWritesInOneSecond(100_000, 100)).isBetween(1_960, 2_000);
    }

    @Test
    void allowsFourWritesAtOnceAfterAnIdlePeriod() {
        roundTrip = new RoundTripTimes(80_000_000, 80_000_000);
        countWritesInOneSecond(100_000, 100);
        assertThat(countWritesInOneSecond(5_000_000, 100)).isEqualTo(200);

        clock.advance(1_000_000_000);
        assertThat(IntStream.range(0, 5).mapToObj(_ -> pacer.tryStartWrite(100)))
                .containsExactly(true, true, true, true, false);
    }

    private int countWritesInOneSecond(long flushIntervalNs, int byteCount) {
        int writeCount = 0;
        for (long elapsedNs = 0; elapsedNs < 1_000_000_000; elapsedNs += flushIntervalNs) {
            clock.advance(flushIntervalNs);
            writeCount += pacer.tryStartWrite(byteCount) ? 1 : 0;
        }
        return writeCount;
    }
}
