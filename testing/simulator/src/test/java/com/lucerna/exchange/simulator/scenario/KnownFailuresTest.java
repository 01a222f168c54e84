package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that other replicated systems have had, as scripts. Every run also checks all promises. */
class KnownFailuresTest {
    private static final long LONG_EPOCH_MS = 15_000;

    /** A snapshot summary with a certificate is longer than this, and the entries of an idle exchange are shorter. */
    private static final int MIN_SUMMARY_BYTES = 500;

    @ParameterizedTest(name = "hasFlippedBit={0}")
    @ValueSource(booleans = {false, true})
    void acknowledgedOrdersSurvivePowerLossOfAllOperators(boolean hasFlippedBit) {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            List<Long> orderIds = simulation.workload.placeRestingOrders(10_000);
            OperatorServer leader = getLeader(simulation);
            Runnable restart = injectOnAll(simulation, OperatorServer::cutPower);
            if (hasFlippedBit) {
                leader.flipLogBit().run();
            }
            restart.run();
            simulation.runForMs(1);

            assertThat(leader.hasStartedWithLostLog()).isEqualTo(hasFlippedBit);
            assertThat(simulation.workload.readBidIds()).isEqualTo(orderIds);
        });
    }

    @Test
    void epochThatOutgrowsTheLogBudgetEndsEarly() {
        assertPasses(3, LONG_EPOCH_MS, 1 << 20, simulation -> {
            long startTimeMs = getLeader(simulation).createReport().execution().timeMs();
            simulation.workload.placeRestingOrders(12_000);

            OperatorReport report = getLeader(simulation).createReport();
            assertThat(report.snapshots().certifiedEpoch()).isPositive();
            assertThat(report.log().baseIndex()).isPositive();
            assertThat(report.execution().timeMs() - startTimeMs).isLessThan(LONG_EPOCH_MS - 1_000);
        });
    }

    @Test
    void operatorWipedLateInAnEpochLoadsAnEarlyCheckpoint() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            simulation.workload.placeRestingOrders(3_000);
            OperatorServer follower = listFollowers(simulation).getFirst();
            long position = getLeader(simulation).createReport().verifiedPosition();
            assertThat(getLeader(simulation).createReport().snapshots().savedEpoch())
                    .isZero();

            // Its slow log disk keeps the replay from finishing first.
            Runnable repair = follower.slowDisks(300, 0);
            follower.wipeDisks().run();
            simulation.waitUntil(
                    "the state to load",
                    () -> follower.matchesReport(report -> report.execution().position() >= position));
            repair.run();
            assertThat(getLeader(simulation).createReport().snapshots().certifiedEpoch())
                    .isOne();
            assertThat(follower.createReport().execution().requestCount()).isLessThan(3_000);
        });
    }

    @Test
    void earlyCheckpointWaitsForTheSaveInProgress() {
        assertPasses(3, 4_000, simulation -> {
            OperatorServer leader = getLeader(simulation);
            Runnable restart = listFollowers(simulation).getFirst().wipeDisks();
            Runnable repair = injectOnAll(simulation, operator -> operator.slowDisks(0, 1_000));
            simulation.waitUntil(
                    "a save", () -> leader.createReport().snapshots().isSaving());
            simulation.workload.placeRestingOrders(3_000);
            restart.run();
            simulation.runForMs(300);
            assertThat(leader.createReport().epoch()).isEqualTo(2);

            repair.run();
            simulation.waitUntil(
                    "a checkpoint of that epoch",
                    () -> leader.createReport().snapshots().certifiedEpoch() == 2);
        });
    }

    @Test
    void startingOperatorDoesNotWaitForAnUnreachablePeer() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            simulation.workload.setTrading(true);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable startSecond = followers.getLast().cutPower();
            simulation.runForMs(500);
            simulation.environment.checks().gaps.restartMeasurement();
            followers.getFirst().kill().run();
            simulation.runForMs(1_500);
            simulation.checkGap(Promise.P8, "a start while a peer is down", 300);
            startSecond.run();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void restoreDoesNotWaitForASnapshotPeerThatHasFrozen(int frozenIndex) {
        assertPasses(3, 1_000, simulation -> {
            OperatorServer restoring = listFollowers(simulation).getFirst();
            Runnable restart = restoring.kill();
            simulation.runForMs(1_500);
            List<OperatorServer> holders = simulation.getActiveCluster().getOperators().stream()
                    .filter(operator -> !operator.equals(restoring))
                    .toList();
            // The holder sends its summary, and then nothing more.
            List<Runnable> resumes = new ArrayList<>();
            simulation.environment.fabric().addObserver((source, target, _, _, length) -> {
                if (resumes.isEmpty()
                        && length > MIN_SUMMARY_BYTES
                        && source.equals(holders.get(frozenIndex).getHost())
                        && target.equals(restoring.getHost())) {
                    resumes.add(holders.get(frozenIndex).pause());
                }
            });
            restart.run();
            simulation.runForMs(280);
            assertThat(resumes).hasSize(1);
            assertThat(restoring.createReport().execution().isLoaded()).isTrue();
            resumes.getFirst().run();
        });
    }

    @Test
    void gatewaysReachARebootedOperatorBeforeItLeads() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            listFollowers(simulation).forEach(follower -> {
                follower.cutPower().run();
                simulation.waitUntilHealthy();
            });
            simulation.environment.checks().gaps.restartMeasurement();
            Runnable restart = getLeader(simulation).kill();
            simulation.runForMs(1_500);
            simulation.checkGap(Promise.P8, "a failover to a rebooted operator", 300);
            restart.run();
        });
    }

    @Test
    void newLeaderServesNoStaleRead() {
        assertPasses(5, 1_000, simulation -> {
            List<Long> orderIds = simulation.workload.placeRestingOrders(7);

            simulation.workload.cancelRestingOrder(orderIds.removeLast(), () -> {
                Runnable restart = getLeader(simulation).cutPower();
                simulation.environment.scheduler().scheduleAfterMs(1_000, restart);
            });

            assertThat(simulation.workload.readBidIds()).isEqualTo(orderIds);
        });
    }

    @Test
    void restartedFollowerNeverExecutesUncommittedEntries() {
        assertPasses(5, LONG_EPOCH_MS, simulation -> {
            simulation.workload.setTrading(true);
            simulation.runForMs(200);
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            OperatorServer follower = followers.getFirst();
            Runnable heal = simulation.injector.partitionHosts(
                    listHosts(List.of(leader, follower)), listHosts(followers.subList(1, 4)));
            simulation.runForMs(80);
            long commitIndex = leader.createReport().log().commitIndex();
            assertThat(follower.createReport().log().durableIndex()).isGreaterThan(commitIndex + 5);

            follower.kill().run();
            simulation.workload.placeRestingOrders(5);

            assertThat(follower.createReport().log().executedIndex()).isLessThanOrEqualTo(commitIndex);
            heal.run();
        });
    }

    @Test
    void snapshotsAgreeWhileLeaderAdmitsLoginsPastEpochEnd() {
        RunResult result = assertPasses(3, 300, simulation -> {
            simulation.workload.setTrading(true);
            for (int count = 0; count < 700; count++) {
                simulation.workload.reconnectRandomTrader();
                simulation.runForMs(3);
            }
            simulation.waitUntilHealthy();
            assertThat(simulation.getActiveCluster().listReports())
                    .allMatch(report -> report.snapshots().reproducedEpoch() >= 6);

            // A snapshot that reflected a later entry would make the replay differ from the first execution.
            injectOnAll(simulation, OperatorServer::kill).run();
        });
        assertThat(result.checkpointCount()).isGreaterThanOrEqualTo(6);
    }

    @Test
    void slowSnapshotCausesNoElectionAndNoGap() {
        assertPasses(3, 1_000, simulation -> {
            simulation.workload.setTrading(true);
            long term = getLeader(simulation).createReport().term();
            simulation.environment.checks().gaps.restartMeasurement();

            Runnable repair = injectOnAll(simulation, operator -> operator.slowDisks(0, 1_000));
            simulation.waitUntil(
                    "a slow snapshot",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.snapshots().lastSaveDurationMs() > 3_000));
            repair.run();

            assertThat(getLeader(simulation).createReport().term()).isEqualTo(term);
            simulation.checkGap(Promise.P8, "a slow snapshot", 25);
        });
    }

    @ParameterizedTest(name = "isRestoredFromCheckpoint={0}")
    @ValueSource(booleans = {false, true})
    void resendAfterFailoverTakesEffectOnce(boolean isRestoredFromCheckpoint) {
        assertPasses(3, 300, simulation -> {
            Scheduler scheduler = simulation.environment.scheduler();
            OperatorServer leader = getLeader(simulation);
            Runnable unblock = simulation.injector.blockRoutes(
                    simulation.getActiveCluster().listHosts(), listHosts(simulation.gateways));
            long requestCount = leader.createReport().execution().requestCount();
            long epoch = leader.createReport().epoch();
            long failureDelayMs = isRestoredFromCheckpoint ? 700 : 20;
            scheduler.scheduleAfterMs(failureDelayMs, () -> {
                assertThat(leader.createReport().execution().requestCount()).isEqualTo(requestCount + 5);
                if (isRestoredFromCheckpoint) {
                    assertThat(leader.createReport().snapshots().certifiedEpoch())
                            .isGreaterThan(epoch);
                }
                Runnable restart = isRestoredFromCheckpoint
                        ? injectOnAll(simulation, OperatorServer::cutPower)
                        : leader.cutPower();
                unblock.run();
                scheduler.scheduleAfterMs(200, restart);
            });

            List<Long> orderIds = simulation.workload.placeRestingOrders(5);

            assertThat(orderIds).containsExactly(1L, 2L, 3L, 4L, 5L);
            assertThat(simulation.workload.readBidIds()).isEqualTo(orderIds);
        });
    }

    @Test
    void wipedOperatorAndLaggingOperatorElectNobody() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            List<Long> orderIds = simulation.workload.placeRestingOrders(400);
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable startLagging = followers.getLast().kill();
            orderIds.addAll(simulation.workload.placeRestingOrders(100));

            Runnable startLeader = leader.kill();
            followers.getFirst().wipeDisks().run();
            startLagging.run();
            simulation.runForMs(1_000);
            long refusedCount = simulation.workload.getRefusedCount();
            simulation.workload.sendBurst(5);
            simulation.runForMs(4_000);

            assertThat(simulation.getActiveCluster().findLeader()).isNull();
            assertThat(simulation.workload.getRefusedCount()).isGreaterThanOrEqualTo(refusedCount + 5);
            startLeader.run();
            assertThat(simulation.workload.readBidIds()).isEqualTo(orderIds);
        });
    }

    @Test
    void writesSucceedAfterRepeatedRestartsWithoutCheckpoint() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            List<Long> orderIds = new ArrayList<>();
            for (int round = 0; round < 5; round++) {
                orderIds.addAll(simulation.workload.placeRestingOrders(100));
                injectOnAll(simulation, OperatorServer::kill).run();
            }

            assertThat(simulation.workload.readBidIds()).hasSize(500).isEqualTo(orderIds);
            assertThat(getLeader(simulation).createReport().snapshots().savedEpoch())
                    .isZero();
        });
    }
}
