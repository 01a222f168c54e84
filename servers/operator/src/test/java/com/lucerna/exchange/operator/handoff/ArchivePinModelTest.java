package com.lucerna.exchange.operator.handoff;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArchivePinModelTest {
    private static final int SEED_COUNT = 1_500;
    private static final int STEP_COUNT = 1_200;

    @Test
    void noOperatorPrunesWhatNoArchiveThatCountsHasAndNoneWaitsForACompleteOne() {
        IntStream.range(0, SEED_COUNT).forEach(seed -> {
            var model = new ArchivePinModel(seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                model.runRandomStep();
            }
            model.assertPrunesAfterRepair();
        });
    }
}
