package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Green takes over only if it could serve orders, feeds and checkpoints. */
class HandoffReadinessTest {
    private static final long EPOCH_LENGTH_MS = 500;
    private static final long LOW_LOG_FREE_BYTES = 1 << 20;

    /** The defect begins after the announcement. If only a minority has it, the leader is among them. */
    @ParameterizedTest(name = "{0} disk of operatorCount={1}")
    @CsvSource({
        "log, 3, false",
        "log, 2, false",
        "log, 1, true",
        "snapshot, 3, false",
        "snapshot, 2, false",
        "snapshot, 1, true"
    })
    void greenTakesOverOnlyIfAMajorityHasDiskSpace(String disk, int operatorCount, boolean isCommitExpected) {
        assertPasses(3, 1_000, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            OperatorServer leader = requireNonNull(upgrade.green.findLeader());
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.ANNOUNCED);
            List<Runnable> repairs = upgrade.green.getOperators().stream()
                    .sorted(Comparator.comparing(operator -> operator.equals(leader) != isCommitExpected))
                    .limit(operatorCount)
                    .map(operator -> disk.equals("log")
                            ? operator.limitLogSpace(LOW_LOG_FREE_BYTES)
                            : operator.fillSnapshotDisk())
                    .toList();

            assertOutcome(simulation, upgrade, isCommitExpected, repairs);
        });
    }

    @ParameterizedTest(name = "closedPortCount={0}")
    @CsvSource({"3, false", "2, true"})
    void greenTakesOverOnlyIfGatewaysReachAFeedPort(int closedPortCount, boolean isCommitExpected) {
        assertPasses(3, 1_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            List<Runnable> repairs = IntStream.range(0, closedPortCount)
                    .mapToObj(id -> simulation
                            .environment
                            .fabric()
                            .closePort(
                                    upgrade.green.listHosts().get(id),
                                    upgrade.green.getConfig().getOperator(id).feedPort()))
                    .toList();
            upgrade.startGreen();
            simulation.environment.checks().gaps.restartMeasurement();
            upgrade.announce();

            assertOutcome(simulation, upgrade, isCommitExpected, repairs);
        });
    }

    @ParameterizedTest(name = "offsetMs={0} on operatorCount={1}")
    @CsvSource({"3600000, 3, false", "3000, 2, false", "-3600000, 2, false", "3600000, 1, true", "500, 3, true"})
    void greenTakesOverOnlyIfItsTimeAgreesWithBlues(long offsetMs, int operatorCount, boolean isCommitExpected) {
        assertPasses(3, 1_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.green.listHosts().stream().limit(operatorCount).forEach(host -> host.setClockOffsetMs(offsetMs));
            upgrade.startGreen();
            simulation.environment.checks().gaps.restartMeasurement();
            upgrade.announce();

            assertOutcome(simulation, upgrade, isCommitExpected, List.of());
        });
    }

    @ParameterizedTest(name = "offsetMs={0} on operatorCount={1}")
    @CsvSource({"3600000, 2, false", "-3600000, 3, false", "3600000, 1, true"})
    void greenDoesNotTakeOverDuringAStepOfMostOfItsClocks(long offsetMs, int operatorCount, boolean isCommitExpected) {
        assertPasses(3, 1_000, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            upgrade.green.listHosts().stream().limit(operatorCount).forEach(host -> host.setClockOffsetMs(offsetMs));
            upgrade.announce();

            assertOutcome(simulation, upgrade, isCommitExpected, List.of());
        });
    }

    @Test
    void greenRemembersADivergenceAcrossARestart() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            for (OperatorServer operator : upgrade.green.getOperators()) {
                var _ = operator.diverge(DivergentEngine.Divergence.OUTPUT);
                simulation.waitUntil(
                        "a divergence",
                        () -> operator.createReport().execution().divergenceCount() > 0);
                upgrade.waitUntilReady();
            }
            upgrade.green.getOperators().forEach(operator -> operator.cutPower().run());
            upgrade.waitUntilReady();
            upgrade.announce();

            assertOutcome(simulation, upgrade, false, List.of());
        });
    }

    @Test
    void followerContinuesTheImportWhenGreensLeaderIsCutOffFromBlue() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(requireNonNull(upgrade.green.findLeader()).getHost()), upgrade.blue.listHosts());
            simulation.runForMs(3_000);
            upgrade.announce();

            assertOutcome(simulation, upgrade, true, List.of(heal));
        });
    }

    @Test
    void lagGrowsWhileGreenIsCutOffFromBlue() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            Runnable heal = simulation.injector.partitionHosts(upgrade.green.listHosts(), upgrade.blue.listHosts());
            simulation.runForMs(4_000);

            assertThat(upgrade.green.listReports())
                    .hasSize(3)
                    .allMatch(report -> report.handoff().importLagMs() >= 2_500);
            heal.run();
            upgrade.waitUntilReady();
            simulation.shutDownCluster(upgrade.green);
        });
    }

    private static Upgrade startUpgrade(Simulation simulation) {
        simulation.workload.setTrading(true);
        var upgrade = new Upgrade(simulation, 3);
        upgrade.startGreen();
        simulation.environment.checks().gaps.restartMeasurement();
        return upgrade;
    }

    private static void assertOutcome(
            Simulation simulation, Upgrade upgrade, boolean isCommitExpected, List<Runnable> repairs) {
        assertThat(upgrade.waitForOutcome()).isEqualTo(isCommitExpected);
        simulation.checkGap(Promise.P9, "a defect of green", 1_000);
        repairs.forEach(Runnable::run);
        upgrade.finish(isCommitExpected);
    }
}
