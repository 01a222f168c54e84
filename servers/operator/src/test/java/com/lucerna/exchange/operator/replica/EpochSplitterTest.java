package com.lucerna.exchange.operator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochSplitterTest {
    private final EpochSplitter splitter = new EpochSplitter(256 << 20);

    @ParameterizedTest(name = "epochMs={0} bytesPerMs={1} saveDurationMs={2}")
    @CsvSource({
        "600000, 10000, 18000, 11",
        "600000, 10000, 100, 15",
        "600000, 1000, 18000, 3",
        "600000, 400, 100, 1",
        "600000, 10000, 110000, 1",
        "60000, 100000, 100, 1"
    })
    void dividesAnEpochIntoEqualParts(long epochMs, long bytesPerMs, long saveDurationMs, int expectedCount) {
        List<Long> partLengthsMs = new ArrayList<>();
        long startMs = 0;
        for (long timeMs = 100; timeMs <= epochMs; timeMs += 100) {
            long elapsedMs = timeMs - startMs;
            if (timeMs == epochMs
                    || splitter.isSplitDue(elapsedMs * bytesPerMs, elapsedMs, epochMs - timeMs, saveDurationMs)) {
                partLengthsMs.add(elapsedMs);
                startMs = timeMs;
            }
        }
        assertThat(partLengthsMs)
                .hasSize(expectedCount)
                .allMatch(lengthMs -> Math.abs(lengthMs - epochMs / expectedCount) <= 1000);
    }

    @Test
    void startsNoSaveThatWouldOverlapTheScheduledEnd() {
        assertThat(splitter.isSplitDue(1L << 30, 590_000, 10_000, 18_000)).isFalse();
        assertThat(splitter.isSplitDue(1L << 30, 500_000, 100_000, 18_000)).isTrue();
    }
}
