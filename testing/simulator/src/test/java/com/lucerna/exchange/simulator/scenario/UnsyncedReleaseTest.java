package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks of orders that the gateways acknowledged ahead of their own syncs, which only {@code release_before_sync} permits. */
class UnsyncedReleaseTest {
    private static final long EPOCH_MS = 10_000;
    private static final long WINDOW_MS = 100;
    private static final Shape EARLY_RELEASE_SHAPE =
            new Shape(3, List.of(1, 2), EPOCH_MS, 100_000, 300_000, 16 << 20, 20, /* releaseBeforeSync= */ true);

    private static Runnable injectOnGateways(Simulation simulation, Function<GatewayServer, Runnable> fault) {
        return FaultInjector.combineActions(
                simulation.gateways.stream().map(fault).toList());
    }

    private static Runnable stepClocks(Simulation simulation, long offsetMs, boolean includesGateways) {
        List<Host> hosts = Stream.concat(
                        simulation.getActiveCluster().listHosts().stream(),
                        includesGateways ? simulation.listGatewayHosts().stream() : Stream.<Host>empty())
                .toList();
        hosts.forEach(host -> host.setClockOffsetMs(offsetMs));
        return () -> hosts.forEach(host -> host.setClockOffsetMs(0));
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
        Runnable resumeSyncs = injectOnGateways(simulation, GatewayServer::failDisk);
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

    /** The final check of the run requires every acknowledged order. */
    @Test
    void defaultRuleLosesNothingInAPowerLossWithCopiesFromAfterTheLastSync() {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            Runnable repair = injectOnGateways(simulation, GatewayServer::failDisk);
            simulation.getActiveCluster().saveDiskImages();
            simulation.runForMs(10);
            long acknowledgedCount = countAcknowledgments(simulation);
            simulation.runForMs(WINDOW_MS);

            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, repair, 2))
                    .isTrue();
        });
    }

    @Test
    void resumesAfterAPowerLossAndOneRollback() {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
            Runnable repair = copyDisksWithinWindow(simulation);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, repair, 1))
                    .isTrue();
        });
    }

    @Test
    void killedGatewaysExposeCopiesFromAfterTheirLastSync() {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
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
        assertDetectsCopy(ageMs, quietMs, clockStepMs, /* includesGateways= */ false);
        if (clockStepMs != 0) {
            assertDetectsCopy(ageMs, quietMs, clockStepMs, /* includesGateways= */ true);
        }
    }

    private static void assertDetectsCopy(long ageMs, long quietMs, long clockStepMs, boolean includesGateways) {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
            startTrading(simulation);
            simulation.workload.setTrading(quietMs == 0);
            simulation.runForMs(WINDOW_MS);
            simulation.getActiveCluster().saveDiskImages();
            Runnable correctClocks = stepClocks(simulation, clockStepMs, includesGateways);
            simulation.runForMs(quietMs);
            long acknowledgedCount = countAcknowledgments(simulation);
            simulation.workload.setTrading(true);
            simulation.runForMs(ageMs - quietMs);
            assertThat(countAcknowledgments(simulation)).isGreaterThan(acknowledgedCount);
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, correctClocks, 2))
                    .isFalse();
        });
    }

    /** No sync follows the copy, so only the window keeps the gateways from releasing what the power loss would hide. */
    @ParameterizedTest(name = "ageMs={0} isGatewayPaused={1} clockStepMs={2}")
    @CsvSource({"101, false, 0", "101, true, 0", "200, false, -3600000", "200, true, -200", "200, true, 3600000"})
    void failedSyncsHideNoCopyThatIsOlderThanTheWindow(long ageMs, boolean isGatewayPaused, long clockStepMs) {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
            startTrading(simulation);
            simulation.workload.setTrading(false);
            // The background sync covers the last acknowledgments meanwhile.
            simulation.runForMs(60);
            Runnable repair = injectOnGateways(simulation, GatewayServer::failDisk);
            simulation.getActiveCluster().saveDiskImages();
            long acknowledgedCount = countAcknowledgments(simulation);
            Runnable correctClocks = stepClocks(simulation, clockStepMs, /* includesGateways= */ true);
            Runnable resume = isGatewayPaused ? injectOnGateways(simulation, GatewayServer::pause) : () -> {};
            simulation.runForMs(ageMs);
            resume.run();
            simulation.workload.setTrading(true);
            simulation.runForMs(WINDOW_MS);

            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            correctClocks.run();
            assertThat(recoverWithoutLeader(simulation, GatewayServer::cutPower, repair, 2))
                    .isTrue();
        });
    }

    /** The operator still replicates and executes, so only its sync is missing. */
    @ParameterizedTest(name = "operatorId={0}")
    @ValueSource(ints = {0, 1, 2})
    void releasesNoResultOrEventThatNeitherTheGatewayNorEveryOperatorHasSynced(int operatorId) {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
            startTrading(simulation);
            OperatorServer operator =
                    simulation.getActiveCluster().getOperators().get(operatorId);
            Runnable repairOperator = operator.slowDisks(3_600_000, 0);
            Runnable repairGateways = injectOnGateways(simulation, GatewayServer::failDisk);
            simulation.runForMs(10);
            long acknowledgedCount = countAcknowledgments(simulation);
            long eventCount = simulation.environment.checks().events.countEvents();
            simulation.runForMs(WINDOW_MS);

            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            assertThat(simulation.environment.checks().events.countEvents()).isEqualTo(eventCount);
            repairGateways.run();
            repairOperator.run();
            operator.kill().run();
        });
    }

    @Test
    void acknowledgmentsEndWithinTheWindowOnceAllGatewayDisksStall() {
        Scripts.assertPasses(EARLY_RELEASE_SHAPE, simulation -> {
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
