package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An old disk is trusted only on the evidence of every operator or every gateway, however long that takes. */
class RecoveryEvidenceTest {
    private static final long LONG_EPOCH_MS = 2_000;
    private static final long SHORT_EPOCH_MS = 500;

    /** The lost orders lie between two multiples of this time, so a gateway that synced only at those would forget them. */
    private static final long ALIGNMENT_MS = 200;

    private static Runnable injectOnGateways(Simulation simulation, Function<GatewayServer, Runnable> fault) {
        return FaultInjector.combineActions(
                simulation.gateways.stream().map(fault).toList());
    }

    /** Two operators acknowledge orders. Then one stops, the other loses them, and the third returns. */
    private static void checkRollbackIsExposed(Function<Simulation, Runnable> gatewayFault) {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            OperatorServer holder = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            simulation.waitUntilHealthy();
            simulation.workload.setTrading(true);
            long nowMs = simulation.environment.scheduler().getNowMs();
            simulation.runForMs(3 * ALIGNMENT_MS - nowMs % ALIGNMENT_MS + 1);
            simulation.getActiveCluster().saveDiskImages();
            Runnable startLagging = followers.getLast().kill();
            simulation.runForMs(ALIGNMENT_MS / 2);

            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = holder.kill();
            Runnable repairGateways = gatewayFault.apply(simulation);
            followers.getFirst().rollBackDisks(2).run();
            startLagging.run();
            simulation.runForMs(6_000);
            assertThat(simulation.getActiveCluster().listReports())
                    .as("leaders without the acknowledged orders")
                    .hasSize(2)
                    .allMatch(report -> report.log().leaderId() < 0)
                    .allMatch(report -> report.alarms().stream()
                            .anyMatch(alarm -> alarm.contains("declare-lost") || alarm.contains("this log lacks")));

            startHolder.run();
            repairGateways.run();
        });
    }

    private static Runnable restartGateways(Simulation simulation, Function<GatewayServer, Runnable> fault) {
        injectOnGateways(simulation, fault).run();
        return () -> {};
    }

    @Test
    void waitsWhileTheWitnessesAreDown() {
        checkRollbackIsExposed(simulation -> injectOnGateways(simulation, GatewayServer::kill));
    }

    @Test
    void killedGatewaysRememberWhatTheyReleased() {
        checkRollbackIsExposed(simulation -> restartGateways(simulation, GatewayServer::kill));
    }

    @Test
    void gatewaysWithEmptyDisksAreNoWitnesses() {
        checkRollbackIsExposed(simulation -> restartGateways(simulation, GatewayServer::wipeDisk));
    }

    /** A leader that has lost its majority still sends its commit index, which precedes the last release. */
    @Test
    void emptyGatewayIsNoWitnessAfterHearingOnlyADeposedLeader() {
        assertPasses(3, 20_000, simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer deposed = Scripts.getLeader(simulation);
            List<OperatorServer> others = Scripts.listFollowers(simulation);
            simulation.getActiveCluster().saveDiskImages();
            Runnable heal = simulation.injector.partitionHosts(List.of(deposed.getHost()), listHosts(others));
            Runnable resumeDeposed = deposed.pause();
            simulation.workload.placeRestingOrders(3);
            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = others.getFirst().kill();
            Runnable startRolledBack = others.getLast().rollBackDisks(2);
            restartGateways(simulation, GatewayServer::wipeDisk);
            simulation.runForMs(100);
            resumeDeposed.run();
            simulation.runForMs(500);
            deposed.kill().run();
            heal.run();
            startRolledBack.run();
            simulation.runForMs(6_000);

            assertThat(simulation.getActiveCluster().listReports())
                    .hasSize(2)
                    .allMatch(report -> report.log().leaderId() < 0);
            startHolder.run();
        });
    }

    @Test
    void gatewaysRememberWhatTheyReleasedJustBeforeAPowerLoss() {
        checkRollbackIsExposed(simulation -> restartGateways(simulation, GatewayServer::cutPower));
    }

    @Test
    void resumesAfterAPowerLossOfAllServersWithOneOperatorMissing() {
        assertPasses(3, LONG_EPOCH_MS, simulation -> {
            simulation.workload.setTrading(true);
            simulation.runForMs(500);
            Runnable startMissing = Scripts.getLeader(simulation).kill();
            Runnable startGateways = injectOnGateways(simulation, GatewayServer::cutPower);
            Scripts.injectOnAll(simulation, OperatorServer::cutPower).run();
            simulation.runForMs(3_000);
            assertThat(simulation.getActiveCluster().listReports())
                    .hasSize(2)
                    .allSatisfy(report ->
                            assertThat(report.awaitedServers()).hasSize(3).contains("gateway-0", "gateway-1"));

            startGateways.run();
            simulation.waitUntil("a leader", () -> simulation.getActiveCluster().findLeader() != null);
            startMissing.run();
        });
    }

    private static long getRegisteredEpoch(OperatorServer operator) {
        return operator.createReport().snapshots().registeredEpoch();
    }

    @Test
    void signsNoCheckpointThatOnlyABareMajorityKnows() {
        assertPasses(3, SHORT_EPOCH_MS, simulation -> {
            OperatorServer leader = Scripts.getLeader(simulation);
            Runnable startGateways = injectOnGateways(simulation, GatewayServer::kill);
            Runnable startFollower =
                    Scripts.listFollowers(simulation).getFirst().kill();
            long unwitnessedEpoch = leader.createReport().epoch();
            simulation.runForMs(8 * SHORT_EPOCH_MS);
            assertThat(getRegisteredEpoch(leader)).isLessThan(unwitnessedEpoch);

            startFollower.run();
            long laterEpoch = leader.createReport().epoch();
            simulation.waitUntil("a checkpoint without gateways", () -> getRegisteredEpoch(leader) > laterEpoch);
            startGateways.run();
        });
    }

    @Test
    void operatorWithoutGatewaysSignsWhatAPeersGatewayWitnessed() {
        assertPasses(3, SHORT_EPOCH_MS, simulation -> {
            OperatorServer leader = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            Runnable startFollower = followers.getFirst().kill();
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(followers.getLast().getHost()), listHosts(simulation.gateways));
            long epoch = leader.createReport().epoch();
            simulation.waitUntil("a checkpoint of the two", () -> getRegisteredEpoch(leader) > epoch + 1);
            heal.run();
            startFollower.run();
        });
    }
}
