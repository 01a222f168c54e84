package com.lucerna.exchange.reference;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.HashSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Checks the engine's caches after every command, and compares undisturbed, restored and queried twins. The system
 * properties {@code firstSeed} and {@code seedCount} select other seeds.
 */
final class CacheTwinTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 100);
    private static final int BATCH_COUNT = 1_000;

    @Test
    void twinsAgreeAfterEveryCommand() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .forEach(seed -> compareTwins(seed + RandomHistory.SINGLE_COMMAND_SEED_OFFSET));
    }

    private static void compareTwins(long seed) {
        int rulesVersion = seed % 5 == 0 ? RulesVersion.V5 : RulesVersion.CURRENT;
        try (var twins = new ComparingExecutor(/* restoreIntervalBatches= */ 20 + (int) (seed % 40))) {
            twins.setRulesVersion(rulesVersion);
            new RandomHistory(seed, twins, new HashSet<>()).runBatches(BATCH_COUNT, rulesVersion);
            twins.compareFrozenState();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed=" + seed + " rulesVersion=" + rulesVersion + " failed", failure);
        }
    }
}
