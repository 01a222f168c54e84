package com.lucerna.exchange.engine.trading.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BacklogMeterTest {
    private static final int LIST_BYTES = 512 << 10;
    private static final long NS_PER_MS = 1_000_000;

    private final BacklogMeter meter = new BacklogMeter();

    @Test
    void repeatedBurstsAreNoSustainedBacklog() {
        assertThat(LongStream.range(0, 400)
                        .filter(i -> meter.recordList(LIST_BYTES, (i / 4 * 1_000 + i % 4 * 6) * NS_PER_MS)))
                .isEmpty();
    }

    @Test
    void aBacklogOutlastsAPauseButEnds() {
        assertThat(LongStream.range(0, 200)
                        .filter(i -> !meter.recordList(LIST_BYTES, i * 6 * NS_PER_MS))
                        .count())
                .isBetween(16L, 18L);
        assertThat(meter.recordList(LIST_BYTES, 6_000 * NS_PER_MS)).isTrue();
        assertThat(meter.recordList(1_000, 6_001 * NS_PER_MS)).isFalse();
        assertThat(meter.recordList(LIST_BYTES, 60_000 * NS_PER_MS)).isFalse();
    }
}
