package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Handoffs that adopt the state, under load and with a fault after SEAL. */
class AdoptionTest {
    enum Fault {
        NONE,
        GREEN_LEADER_KILLED,
        GREEN_POWER_LOSS,
        BLUE_LEADER_KILLED,
        CANCELLED
    }

    @ParameterizedTest
    @EnumSource
    void greenTakesOverWithoutExecutingAnyBatchOfBlue(Fault fault) {
        assertPasses(3, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3, /* adoptsState= */ true);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.BLUE_SEALED);
            Runnable repair = switch (fault) {
                case NONE -> () -> {};
                case GREEN_LEADER_KILLED ->
                    requireNonNull(upgrade.green.findLeader()).kill();
                case GREEN_POWER_LOSS -> {
                    List<Runnable> restarts = upgrade.green.getOperators().stream()
                            .map(OperatorServer::cutPower)
                            .toList();
                    yield () -> restarts.forEach(Runnable::run);
                }
                case BLUE_LEADER_KILLED ->
                    requireNonNull(upgrade.blue.findLeader()).kill();
                case CANCELLED -> {
                    upgrade.cancel();
                    yield () -> {};
                }
            };
            assertThat(upgrade.green.listReports())
                    .allMatch(report -> report.execution().requestCount() == 0);
            simulation.runForMs(3_000);
            repair.run();
            if (fault == Fault.BLUE_LEADER_KILLED || fault == Fault.CANCELLED) {
                assertThat(upgrade.waitForOutcome()).isFalse();
                upgrade.waitUntilReady();
                assertThat(upgrade.green.listReports())
                        .allMatch(report -> report.execution().requestCount() == 0);
                upgrade.announceAgain();
            }
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }

    @ParameterizedTest(name = "outageMs={0}")
    @ValueSource(ints = {0, 16_000})
    void blueAbortsWhileNoArchiveIsCurrent(int outageMs) {
        assertPasses(3, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3, /* adoptsState= */ true);
            upgrade.startGreen();
            upgrade.waitUntilReady();
            upgrade.blue.getOperators().forEach(OperatorServer::expectArchive);
            simulation.runForMs(outageMs);
            upgrade.announce();

            simulation.runForMs(outageMs == 0 ? 17_000 : 1_000);

            assertThat(upgrade.blue.listReports())
                    .anyMatch(report -> report.handoff().abortReason().contains("no archive is current"));
            upgrade.blue.getOperators().forEach(OperatorServer::declareArchivesLost);
            assertThat(upgrade.waitForOutcome()).isFalse();
            upgrade.finish(false);
        });
    }

    @Test
    void blueAbortsAtOnceIfItCannotSaveTheLastSnapshot() {
        assertPasses(3, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3, /* adoptsState= */ true);
            upgrade.startGreen();
            upgrade.announce();
            Runnable repairDisks = Scripts.injectOnAll(simulation, operator -> operator.slowDisks(0, 3_600_000));
            simulation.environment.checks().gaps.restartMeasurement();
            upgrade.runToStep(Upgrade.Step.BLUE_SEALED);
            simulation.runForMs(100);
            repairDisks.run();
            simulation.runForMs(2_000);

            assertThat(simulation.environment.checks().gaps.getMaxGapMs()).isLessThan(1_000);
            assertThat(upgrade.waitForOutcome()).isFalse();
            upgrade.waitUntilReady();
            upgrade.announceAgain();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }
}
