package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowSnapshotDiskTest {
    private static final long EPOCH_LENGTH_MS = 500;

    @ParameterizedTest(name = "isThirdOperatorRunning={0}")
    @ValueSource(booleans = {false, true})
    void checkpointsContinueWhileSavesOutlastAnEpoch(boolean isThirdOperatorRunning) {
        // Syncs of 2 ms make each save long enough for stallSaves to observe it.
        var shape = new Shape(3, List.of(1, 2), EPOCH_LENGTH_MS, 100_000, 2_000_000, 16 << 20, 20);
        assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable restart = isThirdOperatorRunning
                    ? followers.getLast().fillSnapshotDisk()
                    : followers.getLast().kill();
            Scheduler scheduler = simulation.environment.scheduler();
            long endMs = scheduler.getNowMs() + 14 * EPOCH_LENGTH_MS;
            simulation.waitUntil(
                    "the end of a save",
                    () -> !leader.createReport().snapshots().isSaving());
            stallSaves(scheduler, leader, endMs);
            simulation.runForMs(EPOCH_LENGTH_MS);
            stallSaves(scheduler, followers.getFirst(), endMs);
            simulation.runForMs(4 * EPOCH_LENGTH_MS);
            OperatorReport before = leader.createReport();

            simulation.runForMs(8 * EPOCH_LENGTH_MS);

            OperatorReport after = leader.createReport();
            assertThat(List.of(after, followers.getFirst().createReport()))
                    .allMatch(report -> report.snapshots().savedEpoch() > before.epoch());
            assertThat(after.snapshots().certifiedEpoch())
                    .as("the certified epoch while saves outlast an epoch")
                    .isGreaterThan(before.snapshots().certifiedEpoch());
            restart.run();
        });
    }

    /** Extends each save that starts before {@code endMs} by 1.4 epochs. */
    private static void stallSaves(Scheduler scheduler, OperatorServer operator, long endMs) {
        if (scheduler.getNowMs() >= endMs) {
            return;
        }
        long delayMs = 1;
        if (operator.matchesReport(report -> report.snapshots().isSaving())) {
            scheduler.scheduleAfterMs(EPOCH_LENGTH_MS * 14 / 10, operator.slowDisks(0, 3_600_000));
            delayMs = EPOCH_LENGTH_MS * 18 / 10;
        }
        scheduler.scheduleAfterMs(delayMs, () -> stallSaves(scheduler, operator, endMs));
    }

    @Test
    void noOperatorServesADifferentReplayOfOutputsReleasedDuringAStall() {
        assertDifferentReplayIsNotServed(_ -> () -> {});
    }

    @Test
    void noOperatorServesADifferentReplayAfterTheGatewaysRestartToo() {
        assertDifferentReplayIsNotServed(gateway -> {
            gateway.cutPower().run();
            return () -> {};
        });
    }

    @Test
    void noOperatorAcceptsADifferentReplayWhileTheGatewaysAreDown() {
        assertDifferentReplayIsNotServed(GatewayServer::kill);
    }

    @Test
    void noOperatorAcceptsADifferentReplayAfterAPowerLossWhileTheGatewaysAreDown() {
        assertDifferentReplayIsNotServed(OperatorServer::cutPower, GatewayServer::cutPower);
    }

    @Test
    @ExpectedFailure(bug = "r6-k17-unchecked-replay-tail", message = "the verified position of a replay that differs")
    void noOperatorAcceptsADifferentReplayAfterAPowerLossDuringAnElection() {
        // The window is shorter than a sync, so a single timing can miss it.
        for (int idleMs = 100; idleMs < 108; idleMs++) {
            assertDifferentReplayIsNotServedAfterElection(idleMs, 0);
        }
    }

    @Test
    void noOperatorAcceptsADifferentReplayAfterAPowerLossShortlyAfterAnElection() {
        assertDifferentReplayIsNotServedAfterElection(100, 10);
    }

    /** All operators lose power {@code delayMs} after the next leader's first entry has committed. */
    private static void assertDifferentReplayIsNotServedAfterElection(long idleMs, long delayMs) {
        assertPassesUntraced(createShape(3_000, 16 << 20), simulation -> {
            waitForCheckpoint(simulation);
            Runnable repairDisks = injectOnAll(simulation, operator -> operator.slowDisks(0, 3_600_000));
            simulation.runForMs(idleMs);
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);

            // A follower gets the order, but only the leader has the annotation with its hash.
            long lastIndex = leader.createReport().log().lastIndex();
            simulation.workload.sendOrders(0, new OrderRequest().setLimit(1, Side.BUY, 9_900, 1), 1);
            runUntilAnyReportMatches(
                    simulation, followers, report -> report.log().lastIndex() > lastIndex);
            List<Runnable> unblockRoutes = followers.stream()
                    .map(follower -> simulation.environment.fabric().blockRoute(leader.getHost(), follower.getHost()))
                    .toList();
            simulation.runForMs(10);
            assertThat(simulation.workload.getSession(0).getPendingCount())
                    .as("the requests without a result")
                    .isZero();
            OperatorReport released = leader.createReport();
            List<Runnable> repairGateways =
                    simulation.gateways.stream().map(GatewayServer::kill).toList();
            runUntilAnyReportMatches(
                    simulation,
                    followers,
                    report -> report.term() > released.term()
                            && report.log().commitIndex() > released.log().commitIndex());
            simulation.runForMs(delayMs);
            Runnable restart = injectOnAll(simulation, OperatorServer::cutPower);
            unblockRoutes.forEach(Runnable::run);
            repairDisks.run();

            assertDivergentRestartIsDetected(simulation, restart, released.verifiedPosition());
            repairGateways.forEach(Runnable::run);
        });
    }

    private static void assertDifferentReplayIsNotServed(Function<GatewayServer, Runnable> gatewayFault) {
        assertDifferentReplayIsNotServed(OperatorServer::kill, gatewayFault);
    }

    private static void assertDifferentReplayIsNotServed(
            Function<OperatorServer, Runnable> operatorFault, Function<GatewayServer, Runnable> gatewayFault) {
        assertPassesUntraced(createShape(3_000, 16 << 20), simulation -> {
            waitForCheckpoint(simulation);
            Runnable repairDisks = injectOnAll(simulation, operator -> operator.slowDisks(0, 3_600_000));
            simulation.runForMs(100);
            simulation.workload.placeRestingOrders(3);
            simulation.runForMs(100);
            long releasedPosition = getLeader(simulation).createReport().verifiedPosition();
            Runnable restart = injectOnAll(simulation, operatorFault);
            List<Runnable> repairGateways =
                    simulation.gateways.stream().map(gatewayFault).toList();
            repairDisks.run();

            assertDivergentRestartIsDetected(simulation, restart, releasedPosition);
            repairGateways.forEach(Runnable::run);
        });
    }

    /** Stops at the first scheduler event after which a report meets {@code condition}. */
    private static void runUntilAnyReportMatches(
            Simulation simulation, List<OperatorServer> operators, Predicate<OperatorReport> condition) {
        assertThat(simulation
                        .environment
                        .scheduler()
                        .runUntil(
                                () -> operators.stream().anyMatch(operator -> operator.matchesReport(condition)),
                                5_000))
                .as("whether a report matched within 5 s")
                .isTrue();
    }

    private static void waitForCheckpoint(Simulation simulation) {
        simulation.waitUntil(
                "a checkpoint",
                () -> simulation
                        .getActiveCluster()
                        .matchesAllReports(report -> report.snapshots().certifiedEpoch() > 0));
    }

    private static void assertDivergentRestartIsDetected(
            Simulation simulation, Runnable restart, long releasedPosition) {
        Runnable repairEngines = injectOnAll(simulation, OperatorServer::divergeRepeatedly);
        restart.run();

        simulation.runForMs(3_000);

        assertThat(simulation.getActiveCluster().listReports().map(OperatorReport::verifiedPosition))
                .as("the verified position of a replay that differs from releasedPosition=%d", releasedPosition)
                .allMatch(position -> position < releasedPosition);
        assertThat(simulation.getActiveCluster().listReports())
                .allMatch(report -> report.alarms().stream().anyMatch(alarm -> alarm.contains("released outputs")));
        repairEngines.run();
        injectOnAll(simulation, OperatorServer::kill).run();
    }
}
