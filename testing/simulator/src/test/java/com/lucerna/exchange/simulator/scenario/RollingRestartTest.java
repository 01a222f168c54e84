package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import org.junit.jupiter.api.Test;

/** A rolling restart with a limit on the gap, which a test on real processes cannot assert. */
class RollingRestartTest {
    @Test
    void gatewaysRestartWithoutARefusalOrAnUnknownOutcome() {
        RunResult result = assertPasses(3, 2_000, simulation -> {
            simulation.workload.setTrading(true);
            simulation.environment.checks().gaps.restartMeasurement();
            for (int round = 0; round < 5; round++) {
                for (GatewayServer gateway : simulation.gateways) {
                    Runnable restart = gateway.drain();
                    simulation.waitUntil("the end of the drain", gateway::isDrained);
                    restart.run();
                    simulation.runForMs(300);
                }
            }
            simulation.checkGap(Promise.P8, "a rolling restart", 25);
        });
        assertThat(result.refusedCount()).isZero();
        assertThat(result.unknownCount()).isZero();
    }
}
