package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.operator.OperatorReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operators whose threads keep waiting for a CPU for about as long as the configured election timeout. */
class StarvationTest {
    private static final long PHASE_MS = 10_000;

    @ParameterizedTest(name = "operatorCount={0} meanWaitMs={1}")
    @CsvSource({"3, 100", "5, 100"})
    void electionsEndAndFailoverIsQuickAgainAfterwards(int operatorCount, long meanWaitMs) {
        assertPasses(operatorCount, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            Runnable repair = injectOnAll(simulation, operator -> operator.starveCpus(meanWaitMs));
            simulation.runForMs(PHASE_MS);
            long term = getHighestTerm(simulation);
            simulation.runForMs(2 * PHASE_MS);
            assertThat(getHighestTerm(simulation) - term).isLessThanOrEqualTo(2);

            repair.run();
            simulation.waitUntil(
                    "the configured timeout",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.log().electionTimeoutMs() == 100));
            simulation.environment.checks().gaps.restartMeasurement();
            Runnable resume = getLeader(simulation).pause();
            simulation.runForMs(500);
            simulation.checkGap(Promise.P8, "a frozen leader", 150);
            resume.run();
        });
    }

    private static long getHighestTerm(Simulation simulation) {
        return simulation
                .getActiveCluster()
                .listReports()
                .mapToLong(OperatorReport::term)
                .max()
                .orElseThrow();
    }
}
