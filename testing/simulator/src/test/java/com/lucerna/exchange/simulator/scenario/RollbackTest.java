package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.scenario.Upgrade.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rollbacks of entries that no client has seen, but that the other cluster of an upgrade or a snapshot depends on. */
class RollbackTest {
    private static final long EPOCH_LENGTH_MS = 500;

    /** A cluster of three whose third operator is down, so that only the other two hold the entries from now on. */
    private record BareMajority(OperatorServer holder, OperatorServer victim, Runnable startLagging) {
        static BareMajority createIn(SimulatedCluster cluster) {
            OperatorServer leader = requireNonNull(cluster.findLeader());
            List<OperatorServer> followers = cluster.getOperators().stream()
                    .filter(operator -> !operator.equals(leader))
                    .toList();
            cluster.saveDiskImages();
            return new BareMajority(
                    leader, followers.getFirst(), followers.getLast().kill());
        }

        /** Leaves those entries on no running operator, and returns the action that starts their holder. */
        Runnable loseEntries(Simulation simulation) {
            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = holder.kill();
            victim.rollBackDisks(2).run();
            startLagging.run();
            return startHolder;
        }
    }

    private static Upgrade startUpgrade(Simulation simulation) {
        var upgrade = new Upgrade(simulation, 3);
        upgrade.startGreen();
        return upgrade;
    }

    @Test
    void blueNeverResumesAfterItExportedCommit() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            upgrade.announce();
            upgrade.runToStep(Step.BLUE_SEALED);
            BareMajority blue = BareMajority.createIn(upgrade.blue);
            Runnable connectGateways =
                    simulation.injector.partitionHosts(upgrade.green.listHosts(), listHosts(simulation.gateways));
            upgrade.runToStep(Step.GREEN_ACTIVE);
            Runnable connectClusters =
                    simulation.injector.partitionHosts(upgrade.blue.listHosts(), upgrade.green.listHosts());
            Runnable endOutage = simulation.environment.registry().startOutage();
            Runnable startHolder = blue.loseEntries(simulation);
            simulation.runForMs(3_000);
            assertThat(upgrade.blue.listReports()).noneMatch(report -> report.role() == OperatorRole.LEADER);

            List.of(startHolder, connectGateways, connectClusters, endOutage).forEach(Runnable::run);
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }

    @Test
    void greenKeepsTheEntriesThatItsSnapshotsName() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            BareMajority green = BareMajority.createIn(upgrade.green);
            simulation.runForMs(3 * EPOCH_LENGTH_MS);
            Runnable startHolder = green.loseEntries(simulation);
            simulation.runForMs(1_000);
            assertThat(upgrade.green.findLeader()).isNull();

            startHolder.run();
            simulation.runForMs(2 * EPOCH_LENGTH_MS);
            upgrade.announce();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }

    @Test
    void greenRecoversFromImportedEntriesThatBlueLost() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            simulation.runForMs(3 * EPOCH_LENGTH_MS);
            BareMajority blue = BareMajority.createIn(upgrade.blue);
            Runnable connectGateways =
                    simulation.injector.blockRoutes(upgrade.blue.listHosts(), listHosts(simulation.gateways));
            upgrade.announce();
            upgrade.runToStep(Step.ANNOUNCED);
            simulation.runForMs(50);
            Runnable startHolder = blue.loseEntries(simulation);
            simulation.gateways.forEach(gateway -> simulation
                    .environment
                    .fabric()
                    .resetConnections(gateway.getHost(), upgrade.blue.listHosts()::contains));
            connectGateways.run();
            simulation.runForMs(1_000);
            startHolder.run();

            if (!upgrade.waitForOutcome()) {
                long epoch = upgrade.getBlueEpoch();
                simulation.waitUntil(
                        "green to follow again",
                        () -> upgrade.green.matchesAllReports(
                                report -> report.snapshots().reproducedEpoch() > epoch));
            }
            assertThat(upgrade.green.listReports())
                    .hasSize(3)
                    .allMatch(report -> report.execution().isLoaded());
        });
    }

    @Test
    void retiredClusterThatLostCommitStaysRetiredWhenRestartedAlone() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = startUpgrade(simulation);
            BareMajority blue = BareMajority.createIn(upgrade.blue);
            upgrade.announce();
            assertThat(upgrade.waitForOutcome()).isTrue();
            var _ = blue.loseEntries(simulation);
            simulation.runForMs(1_000);

            Runnable endOutage = simulation.environment.registry().startOutage();
            Runnable heal = simulation.injector.partitionHosts(
                    upgrade.blue.listHosts(),
                    simulation.listServerHosts().stream()
                            .filter(host -> !upgrade.blue.listHosts().contains(host))
                            .toList());
            upgrade.blue.getOperators().forEach(operator -> operator.cutPower().run());
            simulation.runForMs(3_000);
            assertThat(upgrade.blue.listReports()).hasSize(2).allMatch(report -> report.role() == OperatorRole.RETIRED);

            heal.run();
            endOutage.run();
            simulation.shutDownCluster(upgrade.blue);
        });
    }
}
