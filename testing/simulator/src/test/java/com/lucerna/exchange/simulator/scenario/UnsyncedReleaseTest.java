package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rollbacks of orders that the gateways acknowledged ahead of their own syncs. */
class UnsyncedReleaseTest {
    private static final long EPOCH_MS = 10_000;
    private static final long WINDOW_MS = 100;

    private static Runnable injectOnGateways(Simulation simulation, Function<GatewayServer, Runnable> fault) {
        return FaultInjector.combineActions(
                simulation.gateways.stream().map(fault).toList());
    }

    private static long countAcknowledgments(Simulation simulation) {
        return simulation.environment.checks().gaps.getAcknowledgedCount();
    }

    private static void startTrading(Simulation simulation) {
        simulation.waitUntilHealthy();
        simulation.workload.setTrading(true);
        simulation.runForMs(300);
    }

    /** Copies the operators' disks after the gateways' last sync, and before further acknowledgments. */
    private static Runnable copyDisksWithinWindow(Simulation simulation) {
        startTrading(simulation);
        Runnable resumeSyncs = injectOnGateways(simulation, GatewayServer::stallDisk);
        simulation.getActiveCluster().saveDiskImages();
        simulation.runForMs(10);
        long acknowledgedCount = countAcknowledgments(simulation);
        simulation.runForMs(WINDOW_MS);
        assertThat(countAcknowledgments(simulation))
                .as("acknowledgments without a sync")
                .isGreaterThan(acknowledgedCount);
        return resumeSyncs;
    }

    /**
     * Stops all servers, and starts all but the leader, {@code rollbackCount} followers from their copies. Returns whether they
     * elected a leader before the previous one returned.
     */
    private static boolean recoverWithoutLeader(
            Simulation simulation, Function<GatewayServer, Runnable> gatewayFault, Runnable repair, int rollbackCount) {
        List<OperatorServer> followers = Scripts.listFollowers(simulation);
        simulation.environment.executions().allowRevokedCommits();
        Runnable startLeader = Scripts.getLeader(simulation).cutPower();
        Runnable startGateways = injectOnGateways(simulation, gatewayFault);
        repair.run();
        for (int index = 0; index < followers.size(); index++) {
            followers.get(index).rollBackDisks(index < rollbackCount ? 2 : 0).run();
        }
        startGateways.run();
        simulation.runForMs(3_000);
        boolean hasLeader = simulation.getActiveCluster().findLeader() != null;
        startLeader.run();
        return hasLeader;
    }

    @Test
    void resumesAfterAPowerLossAndOneRollback() {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            Runnable repair = copyDisksWithinWindow(simulation);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, repair, 1))
                    .isTrue();
        });
    }

    @Test
    void killedGatewaysExposeCopiesFromAfterTheirLastSync() {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            Runnable repair = copyDisksWithinWindow(simulation);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::kill, repair, 2))
                    .isFalse();
        });
    }

    /** Trading pauses for {@code quietMs} after the copy, and the power fails {@code ageMs} after it. */
    @ParameterizedTest
    @CsvSource({
        "101, 0, 0",
        "117, 0, 0",
        "133, 0, 0",
        "400, 0, 0",
        "3000, 0, 0",
        "101, 80, 0",
        "150, 130, 0",
        "400, 380, 0",
        "3000, 2980, 0",
        "101, 0, -3600000",
        "400, 380, -3600000",
        "101, 0, 3600000",
        "400, 380, 3600000"
    })
    void powerLossHidesNoCopyThatIsOlderThanTheWindow(long ageMs, long quietMs, long clockStepMs) {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            simulation.workload.setTrading(quietMs == 0);
            simulation.runForMs(WINDOW_MS);
            simulation.getActiveCluster().saveDiskImages();
            Runnable correctClocks = Scripts.injectOnAll(simulation, operator -> {
                operator.getHost().setClockOffsetMs(clockStepMs);
                return () -> operator.getHost().setClockOffsetMs(0);
            });
            simulation.runForMs(quietMs);
            long acknowledgedCount = countAcknowledgments(simulation);
            simulation.workload.setTrading(true);
            simulation.runForMs(ageMs - quietMs);
            assertThat(countAcknowledgments(simulation)).isGreaterThan(acknowledgedCount);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, correctClocks, 2))
                    .isFalse();
        });
    }

    @Test
    void acknowledgmentsEndWithinTheWindowOnceAllGatewayDisksStall() {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            Runnable resumeSyncs = injectOnGateways(simulation, GatewayServer::stallDisk);
            simulation.runForMs(WINDOW_MS);
            long acknowledgedCount = countAcknowledgments(simulation);
            simulation.runForMs(2_000);
            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            assertThat(simulation.workload.getRefusedCount()).isPositive();

            resumeSyncs.run();
            simulation.runForMs(500);
            assertThat(countAcknowledgments(simulation)).isGreaterThan(acknowledgedCount);
        });
    }
}
