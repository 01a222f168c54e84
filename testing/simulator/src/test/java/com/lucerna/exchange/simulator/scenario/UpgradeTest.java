package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import com.lucerna.exchange.simulator.scenario.Upgrade.Step;
import com.lucerna.exchange.simulator.scenario.Upgrades.HandoffFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run also checks that one cluster is active at the end, nothing is lost, and the gap stays under 1 s. */
class UpgradeTest {
    private static final long EPOCH_LENGTH_MS = 300;

    @Test
    void threeUpgradesInRowKeepGapUnder50Ms() {
        RunResult result = assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            for (int count = 0; count < 3; count++) {
                Upgrades.runUpgrade(simulation, HandoffFault.NONE, Step.ANNOUNCED, 0);
                simulation.checkGap(Promise.P9, "no fault", 50);
            }
        });
        assertThat(result.committedUpgradeCount()).isEqualTo(3);
        assertThat(result.refusedCount()).isZero();
    }

    @Test
    void handoffCompletesWithDefaultSettingsAtRoundTripsOf15Ms() {
        var shape = new Shape(3, List.of(1, 2), 1_000, 5_000_000, 2_000_000, 16 << 20, 20);
        RunResult result = assertPasses(shape, simulation -> {
            simulation.workload.setTrading(true);
            Upgrades.runUpgrade(simulation, HandoffFault.NONE, Step.ANNOUNCED, 0);
        });
        assertThat(result.committedUpgradeCount()).isOne();
    }

    @Test
    void blueTradesOnWhileGreenStallsAcrossTheBoundary() {
        assertPasses(3, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Step.BEFORE_BOUNDARY);
            simulation.environment.checks().gaps.restartMeasurement();
            List<Runnable> resumes = upgrade.green.getOperators().stream()
                    .map(OperatorServer::pause)
                    .toList();
            simulation.runForMs(500);
            resumes.forEach(Runnable::run);
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
            simulation.checkGap(Promise.P9, "a stalled green", 50);
        });
    }

    @Test
    void newBlueLeaderEndsAPostponedEpoch() {
        assertPasses(3, 2_000, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Step.BEFORE_BOUNDARY);
            long epoch = upgrade.getBlueEpoch();
            List<Runnable> repairs = new ArrayList<>(upgrade.green.getOperators().stream()
                    .map(OperatorServer::pause)
                    .toList());
            simulation.runForMs(300);
            repairs.add(Scripts.getLeader(simulation).kill());
            simulation.runForMs(100);
            repairs.forEach(Runnable::run);
            simulation.runForMs(1_000);
            assertThat(upgrade.getBlueEpoch()).isGreaterThan(epoch);
            upgrade.finish(upgrade.waitForOutcome());
        });
    }

    @ParameterizedTest(name = "{0} at {1}")
    @CsvSource(textBlock = """
            GREEN_ABSENT,         BEFORE_ANNOUNCEMENT, false
            GREEN_SLOW,           ANNOUNCED,           false
            GREEN_DIVERGENT,      BEFORE_BOUNDARY,     false
            GREEN_KILLED,         BLUE_SEALED,         false
            CLUSTERS_PARTITIONED, BLUE_SEALED,         false
            CANCELLED,            ANNOUNCED,           false
            GREEN_KILLED,         BLUE_COMMITTED,      true
            CLUSTERS_PARTITIONED, BLUE_COMMITTED,      true
            CANCELLED,            BLUE_COMMITTED,      true
            REGISTRY_DOWN,        BEFORE_BOUNDARY,     true
            """)
    void faultDecidesOutcomeAndNextAttemptSucceeds(HandoffFault fault, Step step, boolean isCommitExpected) {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);

            assertThat(Upgrades.runUpgrade(simulation, fault, step, 0)).isEqualTo(isCommitExpected);
            assertThat(Upgrades.runUpgrade(simulation, HandoffFault.NONE, step, 0))
                    .isTrue();
        });
    }

    /** A build that is wrong for rare inputs reproduces the digest of a later epoch. */
    @ParameterizedTest
    @CsvSource({"true, 2, false", "true, 0, true", "false, 2, false", "false, 1, true"})
    void greenTakesOverOnlyIfAMajorityNeverDiverged(
            boolean isLeaderDivergent, int divergentFollowerCount, boolean isCommitExpected) {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            OperatorServer leader = Objects.requireNonNull(upgrade.green.findLeader());
            List<OperatorServer> divergentOperators = new ArrayList<>(isLeaderDivergent ? List.of(leader) : List.of());
            upgrade.green.getOperators().stream()
                    .filter(operator -> !operator.equals(leader))
                    .limit(divergentFollowerCount)
                    .forEach(divergentOperators::add);
            for (OperatorServer operator : divergentOperators) {
                var _ = operator.diverge(DivergentEngine.Divergence.OUTPUT);
                simulation.waitUntil(
                        "a divergence",
                        () -> operator.createReport().execution().divergenceCount() > 0);
                upgrade.waitUntilReady();
            }
            simulation.environment.checks().gaps.restartMeasurement();
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).isEqualTo(isCommitExpected);
            upgrade.finish(isCommitExpected);
            simulation.checkGap(Promise.P9, "a green that has diverged", 1_000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void greenWithPrunedLogReloadsAfterEachOutageInWhichBluePrunes(int greenCount) {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, greenCount);
            upgrade.startGreen();
            simulation.waitUntil(
                    "green to prune its log",
                    () -> upgrade.green.matchesAllReports(report -> report.log().baseIndex() > 0));
            // The second and third outage start before green has saved a snapshot of its own again.
            for (int count = 0; count < 4; count++) {
                List<Runnable> restarts = upgrade.green.getOperators().stream()
                        .map(OperatorServer::kill)
                        .toList();
                simulation.runForMs(10 * EPOCH_LENGTH_MS);
                long blueEpoch = Scripts.getLeader(simulation).createReport().epoch();
                restarts.forEach(Runnable::run);
                simulation.waitUntil(
                        "green to reach epoch=" + blueEpoch,
                        () -> upgrade.green.matchesAllReports(report -> report.epoch() >= blueEpoch - 1));
                simulation.runForMs(count < 2 ? 0 : 5 * EPOCH_LENGTH_MS);
            }
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"BLUE_LEADER_KILLED", "BLUE_LEADER_PAUSED", "GREEN_LEADER_KILLED", "GREEN_LEADER_PAUSED"})
    void survivesLeaderFailureAtEveryStep(HandoffFault fault) {
        RunResult result = assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            for (Step step : Step.values()) {
                Upgrades.runUpgrade(simulation, fault, step, 0);
            }
        });
        assertThat(result.committedUpgradeCount() + result.abortedUpgradeCount())
                .isEqualTo(Step.values().length);
    }
}
