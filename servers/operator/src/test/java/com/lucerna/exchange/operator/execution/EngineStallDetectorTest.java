package com.lucerna.exchange.operator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EngineStallDetectorTest {
    private static final long POSITION = 42;

    private final EngineStallDetector detector = new EngineStallDetector();

    @Test
    void reportsATaskFromItsFifthSecondUntilItsEnd() {
        IntStream.range(0, 5).forEach(timeS -> recordSample(7, timeS));
        assertThat(detector.findAlarm()).isEmpty();
        recordSample(7, 5);
        assertThat(detector.getStalledPosition()).isEqualTo(POSITION);
        recordSample(8, 6);
        assertThat(detector.isStalled()).isFalse();
    }

    @Test
    void ignoresAnIdleEngineAndAPauseOfTheProcess() {
        IntStream.range(0, 10).forEach(timeS -> recordSample(EngineStallDetector.IDLE, timeS));
        assertThat(detector.isStalled()).isFalse();
        recordSample(7, 10);
        recordSample(7, 600);
        assertThat(detector.isStalled()).isFalse();
    }

    private void recordSample(long taskId, long timeS) {
        detector.recordSample(taskId, POSITION, TimeUnit.SECONDS.toNanos(timeS));
    }
}
