package com.lucerna.exchange.operator.handoff;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivePinModelTest {
    private static final int SEED_COUNT = 1_500;
    private static final int STEP_COUNT = 1_200;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOperatorPrunesWhatNoArchiveThatCountsHasAndNoneWaitsForACompleteOne(boolean findsOldestEntry) {
        checkEverySeed(findsOldestEntry, ArchivePinModel::assertPrunesAfterRepair);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneDeclarationEndsEveryWait(boolean findsOldestEntry) {
        checkEverySeed(findsOldestEntry, ArchivePinModel::assertPrunesAfterDeclaration);
    }

    private static void checkEverySeed(boolean findsOldestEntry, Consumer<ArchivePinModel> finalCheck) {
        IntStream.range(0, SEED_COUNT).forEach(seed -> {
            var model = new ArchivePinModel(seed, findsOldestEntry);
            for (int step = 0; step < STEP_COUNT; step++) {
                model.runRandomStep();
            }
            finalCheck.accept(model);
        });
    }
}
