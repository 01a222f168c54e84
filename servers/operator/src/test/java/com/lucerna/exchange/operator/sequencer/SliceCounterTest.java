package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SliceCounterTest {
    private final SliceCounter counter = new SliceCounter();

    @Test
    void countsFromTheBatchWithTheStartInputUntilItIsHashed() {
        counter.onStartInputQueued(200);
        counter.onBatchAppended(11, 100, 5);
        assertThat(counter.countSlices(6, 5, false)).isZero();

        counter.onBatchAppended(12, 200, 5);
        counter.onStartInputQueued(300);
        counter.onBatchAppended(13, 300, 5);
        counter.onBatchAppended(14, 400, 5);
        assertThat(counter.countSlices(9, 11, false)).isEqualTo(3);
        assertThat(counter.countSlices(9, 12, false)).isZero();
        assertThat(counter.countSlices(9, 12, true)).isEqualTo(9);
    }

    @Test
    void countsNothingWhileNoBatchIsOutstanding() {
        counter.onStartInputQueued(100);
        counter.onBatchAppended(12, 100, 5);
        counter.onBatchAppended(30, 200, 5);
        assertThat(counter.countSlices(0, 5, false)).isZero();
    }
}
