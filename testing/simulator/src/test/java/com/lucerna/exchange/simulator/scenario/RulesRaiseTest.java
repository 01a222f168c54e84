package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.scenario.RulesRaises.RaiseFault;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log entry that raises the rules, while clients trade. */
class RulesRaiseTest {
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V3, RulesVersion.V4, RulesVersion.V5, RulesVersion.V6})
    void raisesEveryReleasedVersionWithAGapUnder50Ms(int rulesVersion) {
        assertPasses(rulesVersion, simulation -> {
            RulesRaises.runRaise(simulation, RaiseFault.NONE, 0);

            simulation.checkGap(Promise.P9, "no fault", 50);
            assertThat(listRulesVersions(simulation)).containsOnly(RulesVersion.CURRENT);
        });
    }

    /** The first state of the leader at which it crashes. */
    enum Step {
        REQUESTED,
        APPENDED,
        COMMITTED,
        RESUMED
    }

    @ParameterizedTest
    @EnumSource
    void survivesThePowerLossOfTheLeader(Step step) {
        assertPasses(RulesVersion.V4, simulation -> {
            OperatorServer leader = Scripts.getLeader(simulation);
            simulation.environment.checks().gaps.restartMeasurement();
            RulesRaises.requestUntilRaised(simulation);
            Predicate<OperatorReport> isReached = switch (step) {
                case REQUESTED -> _ -> true;
                case APPENDED -> report -> report.role() != OperatorRole.LEADER;
                case COMMITTED -> RulesRaiseTest::hasRaised;
                case RESUMED -> report -> hasRaised(report) && report.role() == OperatorRole.LEADER;
            };
            assertThat(simulation.environment.scheduler().runUntil(() -> leader.matchesReport(isReached), 100))
                    .isTrue();
            Runnable restart = leader.cutPower();
            simulation.runForMs(1_200);

            assertThat(listRulesVersions(simulation)).containsExactly(RulesVersion.CURRENT, RulesVersion.CURRENT);
            simulation.checkGap(Promise.P9, "step=" + step, 1_000);
            restart.run();
            RulesRaises.waitUntilRaised(simulation);
            assertThat(listRulesVersions(simulation)).containsOnly(RulesVersion.CURRENT);
        });
    }

    @Test
    void survivesTheLossOfADiskOfABareMajority() {
        assertPasses(RulesVersion.V5, simulation -> {
            Scheduler scheduler = simulation.environment.scheduler();
            LostDiskSchedule.runOn(simulation, simulation.getActiveCluster(), () -> {
                RulesRaises.requestUntilRaised(simulation);
                scheduler.runUntil(() -> listRulesVersions(simulation).contains(RulesVersion.CURRENT), 5_000);
                simulation.runForMs(50);
            });
            simulation.waitUntilHealthy();

            assertThat(listRulesVersions(simulation)).containsOnly(RulesVersion.CURRENT);
        });
    }

    @Test
    void ignoresAnEarlierOrUnknownVersion() {
        assertPasses(RulesVersion.V5, simulation -> {
            for (int version : List.of(-1, RulesVersion.V4, RulesVersion.V5, RulesVersion.CURRENT + 1)) {
                Scripts.getLeader(simulation).requestRulesRaise(version);
                simulation.runForMs(100);
            }

            assertThat(listRulesVersions(simulation)).containsOnly(RulesVersion.V5);
        });
    }

    @Test
    void requestDuringAHandoffHasNoEffectAfterItsAbort() {
        assertPasses(RulesVersion.PREVIOUS, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.ANNOUNCED);
            upgrade.blue.getOperators().forEach(operator -> operator.requestRulesRaise(RulesVersion.CURRENT));
            assertThat(upgrade.waitForOutcome()).isFalse();
            upgrade.finish(/* isCommitted= */ false);

            assertThat(listRulesVersions(simulation)).containsOnly(RulesVersion.PREVIOUS);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.V7})
    void handoffCannotChangeTheRules(int greenRulesVersion) {
        assertPasses(RulesVersion.V6, simulation -> {
            var upgrade = new Upgrade(simulation, 3, /* adoptsState= */ false, greenRulesVersion);
            upgrade.startGreen();
            assertThat(upgrade.green.listReports())
                    .allMatch(report ->
                            report.handoff().readinessDefects().toString().contains("another rules_version"));
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).isFalse();
            assertThat(Scripts.getLeader(simulation).createReport().handoff().abortReason())
                    .contains("rules_version=" + greenRulesVersion);
            upgrade.finish(/* isCommitted= */ false);
        });
    }

    @Test
    void newClusterReplaysARaiseAfterItsCheckpoint() {
        Scripts.assertPassesUntraced(Scripts.createShape(2_000, 16 << 20), RulesVersion.V3, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntil(
                    "a checkpoint",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.snapshots().registeredEpoch() > 0));
            RulesRaises.runRaise(simulation, RaiseFault.NONE, 0);

            assertThat(Upgrades.runUpgrade(simulation, Upgrades.HandoffFault.NONE, Upgrade.Step.ANNOUNCED, 0))
                    .isTrue();
        });
    }

    private static void assertPasses(int rulesVersion, Consumer<Simulation> script) {
        Scripts.assertPassesUntraced(Scripts.createShape(300, 16 << 20), rulesVersion, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            script.accept(simulation);
        });
    }

    private static boolean hasRaised(OperatorReport report) {
        return report.execution().rulesVersion() == RulesVersion.CURRENT;
    }

    private static List<Integer> listRulesVersions(Simulation simulation) {
        return simulation
                .getActiveCluster()
                .listReports()
                .map(report -> report.execution().rulesVersion())
                .toList();
    }
}
