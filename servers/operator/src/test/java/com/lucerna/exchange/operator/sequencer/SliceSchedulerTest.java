package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SliceSchedulerTest {
    private final SliceScheduler scheduler = new SliceScheduler();
    private long nsPerCost = 240;
    private long nowNs;
    private long executionNs;

    @ParameterizedTest
    @ValueSource(longs = {700_000, 2_000_000, 7_000_000})
    void slicesInFlightCoverOneRoundTrip(long roundTripNs) {
        runRoundTrips(roundTripNs);

        long windowNs = BatchWindow.MIN_BATCH_COUNT * computeSliceNs();
        assertThat((double) windowNs / (double) roundTripNs).isBetween(0.8, 1.1);
    }

    @Test
    void budgetIsBoundedWithASlowLogAndReturnsAfterTheWork() {
        runRoundTrips(100_000_000);
        assertThat(scheduler.computeBudget(64 << 10, 0)).isEqualTo(SliceScheduler.MAX_BUDGET);

        scheduler.updateBudget(/* isWorkPending= */ false, 0, executionNs, nowNs);

        assertThat(scheduler.computeBudget(0, 0)).isEqualTo(SliceScheduler.INITIAL_BUDGET);
    }

    @Test
    void fullBatchKeepsItsShareInASaturatedEngine() {
        runRoundTrips(0);

        assertThat(scheduler.computeBudget(0, 0)).isEqualTo(SliceScheduler.MIN_BUDGET);
        assertThat(scheduler.computeBudget(30_000, 100)).isEqualTo(5_000);
    }

    @Test
    void smallBatchesOfAFullWindowShareOneBudget() {
        assertThat(64 * scheduler.computeBudget(100, 63))
                .isEqualTo(BatchWindow.MIN_BATCH_COUNT * SliceScheduler.INITIAL_BUDGET);
    }

    @Test
    void slowEngineGetsNoLongerSlices() {
        nsPerCost = 2_000;

        runRoundTrips(100_000_000);

        assertThat(computeSliceNs()).isLessThanOrEqualTo(SliceScheduler.MAX_EXECUTION_NS * 5 / 4);
    }

    private long computeSliceNs() {
        return nsPerCost * scheduler.computeBudget(0, 0);
    }

    /** Models a leader whose window of empty batches takes a round trip, or longer if the engine needs that. */
    private void runRoundTrips(long roundTripNs) {
        for (int count = 0; count < 1_000; count++) {
            scheduler.updateBudget(/* isWorkPending= */ true, computeSliceNs(), executionNs, nowNs);
            long windowNs = BatchWindow.MIN_BATCH_COUNT * computeSliceNs();
            executionNs += windowNs;
            nowNs += Math.max(windowNs, roundTripNs);
        }
    }
}
