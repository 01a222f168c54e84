package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Expected failures of a cluster's availability and alarms. */
class OpenClusterBugTest {
    private static final Shape SHAPE = Sites.extendShape(createShape(2_000, 16 << 20));

    @Test
    @ExpectedFailure(bug = "r6-k30-exception-outside-a-request", message = "acknowledgments after the fault")
    void tradingResumesAfterAnExceptionOutsideARequest() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            long position = getLeader(simulation).createReport().execution().position() + 10;
            Runnable repair = injectOnAll(simulation, operator -> operator.failEngineOutsideRequests(position));
            simulation.runForMs(3_000);
            injectOnAll(simulation, operator -> operator.rejectInput(position)).run();

            assertTradingResumes(simulation);
            repair.run();
        });
    }

    @Test
    void restartWithoutTheRegistryNamesNoFalseEpoch() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntil(
                    "a registered checkpoint of epoch 4",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.snapshots().registeredEpoch() >= 4));
            Runnable endOutage = simulation.environment.registry().startOutage();
            injectOnAll(simulation, OperatorServer::kill).run();
            simulation.runForMs(3_000);

            assertThat(getLeader(simulation).createReport().alarms())
                    .as("alarms after the restart")
                    .doesNotContain("No checkpoint was registered after epoch=0")
                    .contains("This operator has seen no registered checkpoint since its start. Check the registry.");
            endOutage.run();
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-k31-lost-successor-stops-trading", message = "acknowledgments after the fault")
    void tradingResumesAfterTheLossOfASealedGreen() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.BLUE_COMMITTED);
            List<Runnable> restarts = upgrade.green.getOperators().stream()
                    .map(OperatorServer::kill)
                    .toList();
            simulation.runForMs(1_000);

            assertTradingResumes(simulation);
            restarts.forEach(Runnable::run);
            upgrade.finish(upgrade.waitForOutcome());
        });
    }

    private static void assertTradingResumes(Simulation simulation) {
        AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
        long acknowledgedCount = gaps.getAcknowledgedCount();
        simulation.runForMs(15_000);
        assertThat(gaps.getAcknowledgedCount())
                .as("acknowledgments after the fault")
                .isGreaterThan(acknowledgedCount);
    }
}
