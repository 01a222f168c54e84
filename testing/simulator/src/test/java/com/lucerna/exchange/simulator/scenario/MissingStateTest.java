package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One operator that cannot load its state must not stop a healthy majority (P8). */
class MissingStateTest {
    private static final long STALL_MS = 3_600_000;
    private static final long LONG_EPOCH_MS = 12_000;

    @Test
    void majorityElectsALeaderWhileTheLongestLogHasNoState() {
        assertPassesUntraced(createShape(1_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.runForMs(1_500);
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            List<Runnable> restarts =
                    followers.stream().map(OperatorServer::cutPower).toList();
            simulation.runForMs(50);
            Runnable restartLeader = leader.cutPower();
            simulation.workload.setTrading(false);
            Runnable restartGateway = simulation.gateways.getLast().kill();
            Runnable repairDisk = leader.slowDisks(0, STALL_MS);
            restarts.forEach(Runnable::run);
            restartLeader.run();

            simulation.runForMs(10_000);

            assertThat(leader.createReport().execution().isLoaded()).isFalse();
            assertThat(followers).allMatch(follower -> follower.matchesReport(OperatorReport::hasRecovered));
            assertThat(simulation.getActiveCluster().findLeader())
                    .as("the leader of two healthy operators")
                    .isNotNull();
            assertThat(leader.createReport().alarms()).anyMatch(alarm -> alarm.contains("has had no state"));
            assertThat(getLeader(simulation).createReport().alarms())
                    .anyMatch(alarm -> alarm.contains("One more failure loses the majority"));
            repairDisk.run();
            restartGateway.run();
        });
    }

    @Test
    void followerReplaysItsOwnLogWhenADownloadFails() {
        assertPassesUntraced(createShape(15_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer follower = listFollowers(simulation).getFirst();
            // It holds the certificate, but less than half of the snapshot.
            Runnable repairDisk = follower.limitSnapshotVolume(96 << 10);
            Runnable resume = follower.pause();
            simulation.workload.placeRestingOrders(6_000);
            // The slow log disk keeps the replay from finishing before the leader names a checkpoint.
            simulation.environment.scheduler().scheduleAfterMs(500, follower.slowDisks(300, 0));
            resume.run();

            simulation.runForMs(10_000);

            OperatorReport report = follower.createReport();
            assertThat(report.execution().isLoaded())
                    .as("the state of a follower whose download fails, with log=%s", report.log())
                    .isTrue();
            assertThat(report.alarms()).anyMatch(alarm -> alarm.contains("I/O error"));
            repairDisk.run();
        });
    }

    /** Without the earlier reboot of the other follower, the diverged one restores at once. */
    @Test
    void divergedFollowerRestoresWhileTheLeaderIsDown() {
        assertPassesUntraced(createShape(1_500, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            OperatorServer diverged = listFollowers(simulation).getFirst();
            OperatorServer rebooted = listFollowers(simulation).getLast();
            simulation.waitUntil(
                    "a checkpoint",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.snapshots().certifiedEpoch() > 0));
            Runnable reboot = rebooted.cutPower();
            simulation.runForMs(500);
            reboot.run();
            simulation.waitUntilHealthy();
            diverged.diverge(DivergentEngine.Divergence.STATE);
            long epoch = leader.createReport().epoch();
            simulation.waitUntil(
                    "a checkpoint without the diverged follower",
                    () -> rebooted.matchesReport(report -> report.snapshots().registeredEpoch() >= epoch));
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            Runnable restart = leader.cutPower();

            simulation.runForMs(3_000);

            assertThat(diverged.createReport().execution().divergenceCount()).isPositive();
            assertThat(gaps.getMaxGapMs())
                    .as("the gap with a diverged follower")
                    .isLessThanOrEqualTo(1_000);
            restart.run();
        });
    }

    @Test
    void majorityElectsALeaderInTheFirstEpochWhileTheLongestLogHasNoState() {
        assertPassesUntraced(createShape(LONG_EPOCH_MS, 16 << 20), simulation -> {
            Runnable repair = restartAllWithFaultOnLongestLog(simulation, leader -> leader.slowDisks(0, STALL_MS));
            simulation.runForMs(4_000);

            assertThat(simulation.getActiveCluster().findLeader()).isNotNull();
            repair.run();
        });
    }

    @Test
    void followerWithoutItsOldestLogFileHasAStateBeforeTheScheduledEpochEnd() {
        assertPassesUntraced(createShape(LONG_EPOCH_MS, 16 << 20), simulation -> {
            continueLogsInNewFiles(simulation);
            OperatorServer follower = listFollowers(simulation).getFirst();
            follower.deleteOldestLogSegments(2).run();
            simulation.runForMs(2_000);

            assertThat(follower.createReport().execution().isLoaded()).isTrue();
            assertThat(follower.createReport().log().baseIndex()).isPositive();
        });
    }

    @Test
    void tradingResumesWhenTheOnlyRunningFollowerLosesItsOldestLogFile() {
        assertPassesUntraced(createShape(LONG_EPOCH_MS, 16 << 20), simulation -> {
            continueLogsInNewFiles(simulation);
            simulation.workload.setTrading(true);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable restart = followers.getFirst().kill();
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            simulation.runForMs(200);
            long initialCount = gaps.getAcknowledgedCount();
            simulation.runForMs(500);
            assertThat(gaps.getAcknowledgedCount())
                    .as("acknowledgments with one follower down")
                    .isGreaterThan(initialCount);

            followers.getLast().deleteOldestLogSegments(2).run();
            // Results that were in transit at the power cut must not count.
            simulation.runForMs(500);
            long countAfterLoss = gaps.getAcknowledgedCount();
            simulation.runForMs(LONG_EPOCH_MS + 3_000);

            assertThat(gaps.getAcknowledgedCount())
                    .as("acknowledgments after the loss of the oldest log file")
                    .isGreaterThan(countAfterLoss);
            restart.run();
        });
    }

    @Test
    void onlyRunningFollowerReplaysTheLeadersEntriesFromACheckpointAndSignsTheNext() {
        assertPassesUntraced(createShape(LONG_EPOCH_MS, 16 << 20), simulation -> {
            simulation.waitUntil(
                    "a checkpoint",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.log().baseIndex() > 0));
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable restart = followers.getFirst().kill();
            simulation.workload.placeRestingOrders(6_000);
            OperatorReport before = leader.createReport();

            followers.getLast().deleteOldestLogSegments(3).run();
            simulation.runForMs(3_000);

            OperatorReport after = followers.getLast().createReport();
            assertThat(after.log().baseIndex()).isGreaterThan(before.log().baseIndex());
            assertThat(after.epoch()).isEqualTo(before.epoch());
            assertThat(after.verifiedPosition()).isGreaterThanOrEqualTo(before.verifiedPosition());
            simulation.waitUntil(
                    "the next checkpoint",
                    () -> leader.matchesReport(report -> report.snapshots().registeredEpoch() >= before.epoch()));
            restart.run();
        });
    }

    /** With a gateway down, the others can vote only because that log still counts as evidence. */
    @Test
    void allOperatorsHaveAStateAfterTheLongestLogLosesItsOldestFile() {
        assertPassesUntraced(createShape(LONG_EPOCH_MS, 16 << 20), simulation -> {
            continueLogsInNewFiles(simulation);
            Runnable repair = restartAllWithFaultOnLongestLog(simulation, leader -> {
                leader.deleteOldestLogSegments(2).run();
                return () -> {};
            });
            simulation.runForMs(5_000);

            assertThat(simulation.getActiveCluster().findLeader()).isNotNull();
            assertThat(simulation.getActiveCluster().listReports())
                    .allMatch(report -> report.execution().isLoaded());
            repair.run();
        });
    }

    /** The first file is from the formatting and has no entry, so the second holds all entries before this restart. */
    private static void continueLogsInNewFiles(Simulation simulation) {
        simulation.waitUntilHealthy();
        injectOnAll(simulation, OperatorServer::kill).run();
        simulation.waitUntilHealthy();
    }

    /** Restarts all operators, but not one of the gateways. Returns the action that ends both faults. */
    private static Runnable restartAllWithFaultOnLongestLog(
            Simulation simulation, Function<OperatorServer, Runnable> fault) {
        simulation.workload.setTrading(true);
        simulation.runForMs(300);
        OperatorServer leader = getLeader(simulation);
        List<Runnable> restarts =
                listFollowers(simulation).stream().map(OperatorServer::cutPower).toList();
        simulation.runForMs(50);
        Runnable restartLeader = leader.cutPower();
        simulation.workload.setTrading(false);
        Runnable restartGateway = simulation.gateways.getLast().kill();
        Runnable repair = fault.apply(leader);
        restarts.forEach(Runnable::run);
        restartLeader.run();
        return FaultInjector.combineActions(List.of(repair, restartGateway));
    }
}
