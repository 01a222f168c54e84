package com.lucerna.exchange.engine.trading.window;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The durations are simulated. */
final class SpeedGovernorTest {
    private static final long RUN_BYTES = 32 << 10;
    private static final long SERIAL_RUN_NS = 400_000;
    private static final int RUN_COUNT = 200_000;

    private final SpeedGovernor governor = new SpeedGovernor();

    @Test
    void slowWindowsCostLittleAndFastOnesResume() {
        assertThat(computeTimeRatio(0.5)).isLessThan(0.51);
        assertThat(computeTimeRatio(20)).isLessThan(1.02);
        assertThat(computeTimeRatio(0.5)).isLessThan(0.52);
    }

    @Test
    void slowWindowsCostLittleInAShortBacklog() {
        assertThat(computeTimeRatio(3, RUN_COUNT / 100)).isLessThan(1.02);
    }

    private double computeTimeRatio(double windowRatio) {
        return computeTimeRatio(windowRatio, RUN_COUNT);
    }

    /** Returns the time over that of serial execution, if a window takes {@code windowRatio} of it. */
    private double computeTimeRatio(double windowRatio, int runCount) {
        long windowNs = Math.round(SERIAL_RUN_NS * windowRatio);
        long totalNs = 0;
        for (int i = 0; i < runCount; i++) {
            if (governor.allowsWindow()) {
                governor.recordWindow(RUN_BYTES, windowNs);
                totalNs += windowNs;
            } else {
                governor.recordSerialRun(RUN_BYTES, SERIAL_RUN_NS);
                totalNs += SERIAL_RUN_NS;
            }
        }
        return (double) totalNs / (SERIAL_RUN_NS * runCount);
    }
}
