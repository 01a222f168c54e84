package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
