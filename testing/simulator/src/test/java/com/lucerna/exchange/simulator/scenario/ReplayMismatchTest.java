package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import org.junit.jupiter.api.Test;

class ReplayMismatchTest {
    /** The operators agree with each other, so only a record of the released outputs shows that all are wrong. */
    @Test
    void noOperatorServesAReplayThatDiffersFromTheReleasedOutputs() {
        assertPasses(3, 15_000, simulation -> {
            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            simulation.runForMs(100);
            long releasedPosition = Scripts.getLeader(simulation).createReport().verifiedPosition();
            Runnable restart = Scripts.injectOnAll(simulation, OperatorServer::kill);
            Runnable repairEngines = Scripts.injectOnAll(simulation, OperatorServer::divergeRepeatedly);
            restart.run();
            simulation.runForMs(3_000);

            for (OperatorServer operator : simulation.getActiveCluster().getOperators()) {
                assertThat(operator.createReport().verifiedPosition()).isLessThan(releasedPosition);
                assertThat(operator.createReport().alarms()).anyMatch(alarm -> alarm.contains("released outputs"));
            }
            repairEngines.run();
            Scripts.injectOnAll(simulation, OperatorServer::kill).run();
            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
        });
    }
}
