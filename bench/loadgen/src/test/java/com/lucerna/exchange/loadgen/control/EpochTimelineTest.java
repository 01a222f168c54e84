package com.lucerna.exchange.loadgen.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class EpochTimelineTest {
    private final EpochTimeline timeline = new EpochTimeline(60, 4);

    @Test
    void followsTheScheduleUntilAnEndIsRecorded() {
        timeline.recordEnd(4, -12);

        assertThat(LongStream.rangeClosed(0, 2).map(timeline::convertEpoch)).containsExactly(4L, 5L, 6L);
        assertThat(timeline.getEndSeconds(6)).isEqualTo(120);
    }

    @Test
    void shiftsLaterEpochsAfterAnEarlyEnd() {
        timeline.recordEnd(5, 60.4);
        timeline.recordEnd(6, 80);

        assertThat(LongStream.rangeClosed(1, 3).map(timeline::convertEpoch)).containsExactly(5L, 7L, 8L);
        assertThat(LongStream.rangeClosed(5, 7).mapToDouble(timeline::getEndSeconds))
                .containsExactly(60.4, 80.0, 120.0);
    }
}
