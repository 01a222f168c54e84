package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockJumpTest {
    /** Log time cannot go back, so it stays an hour ahead of all clocks and of the busy clients' estimates. */
    @Test
    void ordersAndCheckpointsContinueAfterAllClocksJumpForwardAndBack() {
        assertPasses(3, 500, simulation -> {
            simulation.workload.setTrading(true);
            List<Host> hosts = simulation.getActiveCluster().listHosts();
            hosts.forEach(host -> host.setClockOffsetMs(3_600_000));
            simulation.runForMs(300);
            hosts.forEach(host -> host.setClockOffsetMs(0));
            simulation.runForMs(300);
            long epoch = Scripts.getLeader(simulation).createReport().epoch();

            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            assertThat(Scripts.getLeader(simulation).createReport().epoch()).isGreaterThan(epoch);
        });
    }
}
