package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Handoffs while links between the clusters, or from blue to the gateways, are slow or cut. */
class HandoffNetworkTest {
    private static final long EPOCH_LENGTH_MS = 1_000;

    /** An operator that reaches no gateway cannot export COMMIT, although it reports that position as verified. */
    @ParameterizedTest(name = "operatorCount={0} cutFollowerCount={1} oneWayDelayMs={2}")
    @CsvSource({"5, 2, 0", "3, 2, 0", "5, 4, 0", "3, 1, 25", "3, 0, 25", "5, 2, 40"})
    void greenImportsCommitFromAnyOperatorThatExportsIt(int operatorCount, int cutFollowerCount, long oneWayDelayMs) {
        assertPasses(operatorCount, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            delayRoutes(simulation, upgrade.blue.listHosts(), upgrade.green.listHosts(), oneWayDelayMs);
            if (cutFollowerCount == 0) {
                delayRoutes(simulation, upgrade.blue.listHosts(), simulation.listGatewayHosts(), oneWayDelayMs);
            }
            upgrade.startGreen();
            Runnable connectGateways = simulation.injector.partitionHosts(
                    listHosts(listFollowers(simulation).subList(0, cutFollowerCount)), simulation.listGatewayHosts());
            simulation.runForMs(EPOCH_LENGTH_MS);

            assertCommitsWithinGapLimit(simulation, upgrade);
            connectGateways.run();
            upgrade.finish(true);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewaysCarryCommitAcrossACutBetweenTheClusters(boolean isGreenLeaderKilled) {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = runToCommit(simulation);
            Runnable heal = simulation.injector.partitionHosts(upgrade.blue.listHosts(), upgrade.green.listHosts());
            Runnable restart = isGreenLeaderKilled
                    ? requireNonNull(upgrade.green.findLeader()).kill()
                    : () -> {};

            assertThat(upgrade.waitForOutcome()).isTrue();
            simulation.checkGap(Promise.P9, "a cut between the clusters", 1_000);
            heal.run();
            restart.run();
            upgrade.finish(true);
        });
    }

    @Test
    void greenFindsAWitnessForABlueThatReachesNoGateway() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = runToCommit(simulation);
            Runnable heal = simulation.injector.partitionHosts(upgrade.blue.listHosts(), simulation.listGatewayHosts());

            assertThat(upgrade.waitForOutcome()).isTrue();
            simulation.checkGap(Promise.P9, "a cut between blue and the gateways", 1_000);
            heal.run();
            upgrade.finish(true);
        });
    }

    @Test
    void sealedGreenLeaderThatIsCutOffFromBlueHandsOver() {
        var activeCount = new AtomicLong();
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = runToCommit(simulation);
            Runnable healBlue =
                    simulation.injector.partitionHosts(upgrade.blue.listHosts(), simulation.listGatewayHosts());
            Runnable healLeader = simulation.injector.partitionHosts(
                    upgrade.blue.listHosts(),
                    List.of(requireNonNull(upgrade.green.findLeader()).getHost()));
            simulation.runForMs(3_000);

            activeCount.set(upgrade.green
                    .listReports()
                    .filter(report -> report.isActiveCluster())
                    .count());
            healBlue.run();
            healLeader.run();
            upgrade.finish(upgrade.waitForOutcome());
        });
        assertThat(activeCount).as("active operators of green during the cuts").hasValue(3);
    }

    @Test
    void greenDoesNotTakeOverWhileNoGatewayCanWitnessCommit() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            Upgrade upgrade = runToCommit(simulation);
            Runnable healBlue =
                    simulation.injector.partitionHosts(upgrade.blue.listHosts(), simulation.listGatewayHosts());
            Runnable healGreen =
                    simulation.injector.partitionHosts(upgrade.green.listHosts(), simulation.listGatewayHosts());
            simulation.runForMs(1_000);

            assertThat(upgrade.green.listReports()).hasSize(3).noneMatch(report -> report.isActiveCluster());
            healBlue.run();
            healGreen.run();
            upgrade.finish(upgrade.waitForOutcome());
        });
    }

    private static Upgrade runToCommit(Simulation simulation) {
        simulation.workload.setTrading(true);
        var upgrade = new Upgrade(simulation, 3);
        upgrade.startGreen();
        simulation.environment.checks().gaps.restartMeasurement();
        upgrade.announce();
        upgrade.runToStep(Upgrade.Step.BLUE_COMMITTED);
        return upgrade;
    }

    private static void assertCommitsWithinGapLimit(Simulation simulation, Upgrade upgrade) {
        simulation.environment.checks().gaps.restartMeasurement();
        upgrade.announce();
        assertThat(upgrade.waitForOutcome()).isTrue();
        simulation.checkGap(Promise.P9, "slow or cut links", 1_000);
    }

    private static void delayRoutes(Simulation simulation, List<Host> first, List<Host> second, long delayMs) {
        first.forEach(source ->
                second.forEach(target -> simulation.environment.fabric().delayRoutes(source, target, delayMs)));
    }
}
