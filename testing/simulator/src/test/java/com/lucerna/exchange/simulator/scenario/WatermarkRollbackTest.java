package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rollbacks of both followers while the leader is missing, which only the synced watermarks of the gateways expose. */
class WatermarkRollbackTest {
    private static final long EPOCH_MS = 10_000;
    private static final long SETTLE_MS = 100;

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

    /**
     * Stops all servers, and starts all but the leader, the followers from their copies. Returns whether they
     * elected a leader before the previous one returned.
     */
    private static boolean recoverWithoutLeader(Simulation simulation, Runnable repair) {
        List<OperatorServer> followers = Scripts.listFollowers(simulation);
        simulation.environment.executions().allowRevokedCommits();
        OperatorServer leader = Scripts.getLeader(simulation);
        Runnable startGateways = injectOnGateways(simulation, GatewayServer::cutPower);
        // The followers alone can commit an entry, whose only copies the rollback would then destroy.
        simulation.runForMs(5);
        Runnable startLeader = leader.cutPower();
        repair.run();
        followers.forEach(follower -> follower.rollBackDisks(2).run());
        startGateways.run();
        simulation.runForMs(3_000);
        boolean hasLeader = simulation.getActiveCluster().findLeader() != null;
        startLeader.run();
        return hasLeader;
    }

    /** The final check of the run requires every acknowledged order. */
    @Test
    void losesNothingInAPowerLossWithCopiesFromAfterTheLastSync() {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            Runnable repair = injectOnGateways(simulation, GatewayServer::failDisk);
            simulation.getActiveCluster().saveDiskImages();
            simulation.runForMs(10);
            long acknowledgedCount = countAcknowledgments(simulation);
            long eventCount = simulation.environment.checks().events.countEvents();
            simulation.runForMs(SETTLE_MS);

            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            assertThat(simulation.environment.checks().events.countEvents()).isEqualTo(eventCount);
            assertThat(recoverWithoutLeader(simulation, repair)).isTrue();
        });
    }

    /** Trading pauses for {@code quietMs} after the copy, and the power fails {@code ageMs} after it. */
    @ParameterizedTest
    @CsvSource({
        "101, 0, 0",
        "50, 0, 0",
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
    void powerLossHidesNoCopy(long ageMs, long quietMs, long clockStepMs) {
        assertDetectsCopy(ageMs, quietMs, clockStepMs, /* includesGateways= */ false);
        if (clockStepMs != 0) {
            assertDetectsCopy(ageMs, quietMs, clockStepMs, /* includesGateways= */ true);
        }
    }

    private static void assertDetectsCopy(long ageMs, long quietMs, long clockStepMs, boolean includesGateways) {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            simulation.workload.setTrading(quietMs == 0);
            simulation.runForMs(SETTLE_MS);
            simulation.getActiveCluster().saveDiskImages();
            Runnable correctClocks = stepClocks(simulation, clockStepMs, includesGateways);
            simulation.runForMs(quietMs);
            long acknowledgedCount = countAcknowledgments(simulation);
            simulation.workload.setTrading(true);
            simulation.runForMs(ageMs - quietMs);
            assertThat(countAcknowledgments(simulation)).isGreaterThan(acknowledgedCount);
            assertThat(recoverWithoutLeader(simulation, correctClocks)).isFalse();
        });
    }

    /** No sync follows the copy, so the gateways must release nothing that the power loss would hide. */
    @ParameterizedTest(name = "ageMs={0} isGatewayPaused={1} clockStepMs={2}")
    @CsvSource({"101, false, 0", "101, true, 0", "200, false, -3600000", "200, true, -200", "200, true, 3600000"})
    void failedSyncsHideNoCopy(long ageMs, boolean isGatewayPaused, long clockStepMs) {
        Scripts.assertPasses(3, EPOCH_MS, simulation -> {
            startTrading(simulation);
            simulation.workload.setTrading(false);
            simulation.runForMs(60);
            Runnable repair = injectOnGateways(simulation, GatewayServer::failDisk);
            simulation.getActiveCluster().saveDiskImages();
            long acknowledgedCount = countAcknowledgments(simulation);
            Runnable correctClocks = stepClocks(simulation, clockStepMs, /* includesGateways= */ true);
            Runnable resume = isGatewayPaused ? injectOnGateways(simulation, GatewayServer::pause) : () -> {};
            simulation.runForMs(ageMs);
            resume.run();
            simulation.workload.setTrading(true);
            simulation.runForMs(SETTLE_MS);

            assertThat(countAcknowledgments(simulation)).isEqualTo(acknowledgedCount);
            correctClocks.run();
            assertThat(recoverWithoutLeader(simulation, repair)).isTrue();
        });
    }
}
