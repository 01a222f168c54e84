package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import com.lucerna.exchange.simulator.cluster.Shape;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Open bugs of availability (P8, P9) on hosts that lack bandwidth or CPU time. */
class DegradedHostTest {
    private static final int SEED_COUNT = 60;

    @Test
    void cappedLeaderCausesNoRefusalWithAnySeed() {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            assertNoRefusalWithCappedLeader(seed);
        }
    }

    private static void assertNoRefusalWithCappedLeader(long seed) {
        RunResult result = Simulation.runScript(
                seed, createShape(2_000, 16 << 20), RulesVersion.CURRENT, PlantedBug.NONE, null, simulation -> {
                    simulation.workload.setTrading(true);
                    simulation.waitUntilHealthy();
                    simulation.runForMs(1_500);
                    Runnable repair = getLeader(simulation).capLink(9_000);

                    simulation.runForMs(3_000);

                    assertThat(simulation.workload.listRefusalReasons())
                            .as("refusals with a capped leader and seed=%d", seed)
                            .isEmpty();
                    repair.run();
                });
        assertThat(result.violations()).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "r6-k48-slow-leader", message = "the gap of a failover after a long silence")
    void failoverAfterALongSilenceTakesAtMost300Ms() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            // Each pause is below the timeout that the previous one has raised, so the leader stays.
            for (long pauseMs : List.of(70L, 95L, 130L, 175L, 230L, 300L)) {
                Runnable resume = getLeader(simulation).pause();
                simulation.runForMs(pauseMs);
                resume.run();
                simulation.runForMs(30);
            }
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            Runnable restart = getLeader(simulation).cutPower();

            simulation.runForMs(2_000);

            assertThat(gaps.getMaxGapMs())
                    .as("the gap of a failover after a long silence")
                    .isLessThanOrEqualTo(300);
            restart.run();
        });
    }

    @Test
    void leaderWithoutGatewaysDoesNotWaitForItsPeersDelays() {
        LongSummaryStatistics gapsMs = measureGapsOfLeaderWithoutGateways();
        assertThat(gapsMs.getAverage()).as("the mean gap of %s", gapsMs).isLessThan(580);
    }

    @Test
    @ExpectedFailure(bug = "r6-audit-01-slow-transfer-with-four-clusters", message = "the longest gap on busy CPUs")
    void leaderWithoutGatewaysCausesAGapOfAtMost500MsOnBusyCpus() {
        assertThat(measureGapsOfLeaderWithoutGateways().getMax())
                .as("the longest gap on busy CPUs")
                .isLessThanOrEqualTo(500);
    }

    /** Its CPU waits give the service delays of 35 to 55 ms that operators have while their code is being compiled. */
    private static LongSummaryStatistics measureGapsOfLeaderWithoutGateways() {
        var gapsMs = new LongSummaryStatistics();
        var shape = new Shape(5, List.of(2, 2), 2_000, 100_000, 300_000, 16 << 20, 20);
        for (long seed = 1; seed <= 10; seed++) {
            RunResult result =
                    Simulation.runScript(seed, shape, RulesVersion.CURRENT, PlantedBug.NONE, null, simulation -> {
                        simulation.workload.setTrading(true);
                        simulation.waitUntilHealthy();
                        Runnable repair = injectOnAll(simulation, operator -> operator.starveCpus(15));
                        simulation.runForMs(1_500);
                        AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
                        gaps.restartMeasurement();
                        Runnable heal = simulation.injector.partitionHosts(
                                List.of(getLeader(simulation).getHost()), simulation.listGatewayHosts());
                        simulation.runForMs(2_000);
                        gapsMs.accept(gaps.getMaxGapMs());
                        heal.run();
                        repair.run();
                    });
            assertThat(result.violations()).isEmpty();
        }
        return gapsMs;
    }

    @Test
    @ExpectedFailure(bug = "r6-k36-handoff-aborts-on-busy-cpus", message = "the handoff commits on starved CPUs")
    void handoffCommitsWhileOperatorsWaitForACpu() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            Runnable repairBlue = injectOnAll(simulation, operator -> operator.starveCpus(200));
            Runnable repairGreen = FaultInjector.combineActions(upgrade.green.getOperators().stream()
                    .map(operator -> operator.starveCpus(200))
                    .toList());

            upgrade.announce();

            assertThat(upgrade.waitForOutcome())
                    .as("the handoff commits on starved CPUs")
                    .isTrue();
            repairBlue.run();
            repairGreen.run();
            upgrade.finish(true);
        });
    }
}
