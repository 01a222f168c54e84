package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
    private static final int SEED_COUNT = Boolean.getBoolean("lucerna.fullSize") ? 32 : 3;

    @ParameterizedTest
    @EnumSource(Scenario.class)
    void passesRandomSeedsAndRepeatsThemExactly(Scenario scenario) {
        List<RunResult> results;
        try (var executor = Executors.newFixedThreadPool(Simulation.DEFAULT_THREAD_COUNT)) {
            List<CompletableFuture<RunResult>> runs = LongStream.concat(
                            LongStream.rangeClosed(1, SEED_COUNT), LongStream.of(1))
                    .mapToObj(seed -> CompletableFuture.supplyAsync(
                            () -> Simulation.runScenario(seed, scenario, PlantedBug.NONE, null), executor))
                    .toList();
            results = runs.stream().map(CompletableFuture::join).toList();
        }

        assertThat(results).allSatisfy(result -> {
            assertThat(result.violations()).as("seed=%d", result.seed()).isEmpty();
            assertThat(result.acknowledgedCount()).isGreaterThan(100);
        });
        assertThat(results.getLast()).isEqualTo(results.getFirst());
        if (scenario == Scenario.VOLATILE_MARKET) {
            assertThat(results).anyMatch(result -> result.liquidationCount() > 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"ACKNOWLEDGE_BEFORE_SYNC, P1", "VOTE_FROM_WIPED_DISK, P12", "EXECUTE_RESEND_TWICE, P2"})
    void findsPlantedBug(PlantedBug bug, Promise promise) {
        boolean isFound = LongStream.range(0, 200)
                .mapToObj(seed -> Simulation.runScenario(seed, Scenario.MIXED_FAULTS, bug, null))
                .anyMatch(result -> result.violations().stream().anyMatch(violation -> violation.promise() == promise));

        assertThat(isFound).isTrue();
    }
}
