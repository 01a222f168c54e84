package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepFilterTest {
    @ParameterizedTest
    @CsvSource({"3000, 5000", "54000, 5000", "-3600000, 36000", "86400000, 600000"})
    void confirmsASmallerStepSooner(long stepMs, long confirmationMs) {
        var filter = new StepFilter(0, 0);

        assertThat(filter.filterTime(stepMs, 0, 0)).isZero();
        assertThat(filter.filterTime(stepMs + confirmationMs - 1, confirmationMs - 1, confirmationMs - 1))
                .isEqualTo(confirmationMs - 1);
        assertThat(filter.filterTime(stepMs + confirmationMs, confirmationMs, confirmationMs))
                .isEqualTo(stepMs + confirmationMs);
    }
}
