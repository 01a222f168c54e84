package com.lucerna.exchange.reference;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.HashSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Checks the engine's caches after every command, and compares undisturbed, restored, queried and parallel twins. The system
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
        var serialTwins = new ComparingExecutor(/* restoreIntervalBatches= */ 20 + (int) (seed % 40));
        try (var twins = new WindowChecker(serialTwins, seed, /* maxListLength= */ 100)) {
            twins.setRulesVersion(rulesVersion);
            new RandomHistory(seed, twins, new HashSet<>()).runBatches(BATCH_COUNT, rulesVersion);
            twins.checkBatches();
            serialTwins.compareFrozenState();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed=" + seed + " rulesVersion=" + rulesVersion + " failed", failure);
        }
    }
}
