package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ArchiveOutageTest {
    @Test
    @ExpectedFailure(bug = "kb10", message = "the pruning of entries that no archive has")
    void operatorsKeepTheLogForAnArchiveThatIsDown() {
        var baseIndexGrowth = new AtomicLong();
        assertPasses(3, 500, 1 << 20, simulation -> {
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            simulation.runForMs(500);
            long baseIndex = readBaseIndex(simulation);
            simulation.workload.placeRestingOrders(12_000);
            baseIndexGrowth.set(readBaseIndex(simulation) - baseIndex);
        });
        assertThat(baseIndexGrowth)
                .as("the pruning of entries that no archive has")
                .hasValue(0);
    }

    private static long readBaseIndex(Simulation simulation) {
        return Scripts.getLeader(simulation).createReport().log().baseIndex();
    }
}
