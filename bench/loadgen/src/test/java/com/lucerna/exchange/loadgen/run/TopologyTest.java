package com.lucerna.exchange.loadgen.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.loadgen.Workloads;
import com.lucerna.exchange.loadgen.workload.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TopologyTest {
    @ParameterizedTest(name = "operators={0} traders={1} cores={2}")
    @CsvSource({
        "3, 40000, 32, 4, 3, 4, 2, true",
        "5, 40000, 32, 3, 3, 3, 2, true",
        "3,  1000, 32, 2, 6, 1, 8, true",
        "5, 40000,  2, 3, 1, 3, 1, false"
    })
    void dividesTheCoresThatTheOperatorsLeave(
            int operatorCount,
            int traderCount,
            int coreCount,
            int gatewayCount,
            int shardCount,
            int workerCount,
            int threadCount,
            boolean isCpuPlacementEnabled) {
        Workload workload = Workloads.planSmoke(
                        1,
                        "cluster.operators=" + operatorCount,
                        "population.traders=" + traderCount,
                        "phase.calm.rate=[200_000, 200_000]")
                .getWorkload();

        assertThat(Topology.chooseFor(workload, coreCount))
                .isEqualTo(new Topology(gatewayCount, shardCount, workerCount, threadCount, isCpuPlacementEnabled));
    }

    @Test
    void leavesCoresForTheWebThreads() {
        Workload workload = Workloads.planSmoke(
                        1,
                        "population.traders=40000",
                        "phase.calm.rate=[200_000, 200_000]",
                        "phase.calm.web_orders_per_s=10000")
                .getWorkload();
        assertThat(Topology.chooseFor(workload, 32)).isEqualTo(new Topology(3, 3, 3, 2, true));
    }
}
