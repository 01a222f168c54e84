package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchWindowTest {
    @ParameterizedTest
    @CsvSource({"false, 5000000, 64", "true, 0, 64", "true, 10000, 64", "true, 100000, 10", "true, 5000000, 4"})
    void shrinksAsSlicesOfPendingWorkTakeLonger(boolean hasPendingWork, long executionNs, int expectedCount) {
        assertThat(BatchWindow.getMaxPartialCount(hasPendingWork, executionNs)).isEqualTo(expectedCount);
    }
}
