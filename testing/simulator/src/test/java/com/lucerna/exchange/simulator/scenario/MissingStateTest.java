package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One operator that cannot load its state must not stop a healthy majority (P8). */
class MissingStateTest {
    private static final long STALL_MS = 3_600_000;

    @Test
    @ExpectedFailure(bug = "core-01", message = "the leader of two healthy operators")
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
            repairDisk.run();
            restartGateway.run();
        });
    }

    @Test
    @ExpectedFailure(bug = "core-02", message = "the state of a follower whose download fails")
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
            repairDisk.run();
        });
    }

    /** Without the earlier reboot of the other follower, the diverged one restores at once. */
    @Test
    @ExpectedFailure(bug = "kb13", message = "the gap with a diverged follower")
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
}
