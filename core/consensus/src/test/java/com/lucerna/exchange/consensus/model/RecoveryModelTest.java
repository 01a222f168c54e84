package com.lucerna.exchange.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A random search of the recovery's design, which shares no code with the product: branches, pruning, excluded gateways and handoff
 * decisions, together with the witness tail of journal/witness-tail.md. {@code -DseedCount=N} runs more seeds.
 */
class RecoveryModelTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 1_000);
    private static final int MAX_VARIANT_SEED_COUNT = 100_000;

    private static Optional<Violation> findViolation(World world) {
        try {
            world.run();
            return Optional.empty();
        } catch (Violation.Failure failure) {
            return Optional.of(failure.violation);
        }
    }

    @ParameterizedTest
    @EnumSource
    void designHasNoViolation(Faults faults) {
        int[] runCounts = new int[5];
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var world = new World(Variant.DESIGN, faults, seed);
            assertThat(findViolation(world)).as("seed=%d", seed).isEmpty();
            int[] eventCounts = {
                world.tailReleaseCount,
                world.repairCount,
                world.exclusionUseCount,
                world.decisionCount,
                faults == Faults.FORKS ? world.forkCount : world.releaseCount
            };
            IntStream.range(0, runCounts.length).forEach(index -> runCounts[index] += Math.min(1, eventCounts[index]));
        }

        assertThat(IntStream.of(runCounts))
                .as(
                        "the runs with a release on a tail, a repair, a proven exclusion, a decision, and a fork or release")
                .allMatch(runCount -> runCount > SEED_COUNT / 100);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DESIGN")
    void weakenedVariantFails(Variant variant) {
        assertThat(IntStream.range(0, MAX_VARIANT_SEED_COUNT)
                        .mapToObj(seed -> findViolation(new World(variant, variant.faults, seed)))
                        .anyMatch(Optional.of(variant.violation)::equals))
                .as("whether a seed shows violation=%s", variant.violation)
                .isTrue();
    }
}
