package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of all operators and gateways stall together, as on shared storage. No reaction may outlast the stall. */
class DiskStallTest {
    private static final int TRADER_COUNT = 4;

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 750, 1_000, 2_000})
    void nobodyIsDisconnectedAndServiceIsNormalOneSecondLater(int stallMs) {
        assertPassesUntraced(createShape(20_000, 16 << 20), simulation -> {
            Workload workload = simulation.workload;
            simulation.waitUntilHealthy();
            workload.setTrading(true);
            simulation.runForMs(1_000);
            int disconnectCount = workload.getDisconnectCount();
            List<?> links = listLinks(workload);
            Runnable repairLogs = injectOnAll(simulation, operator -> operator.delayLogSyncs(stallMs));
            Runnable repairGateways = FaultInjector.combineActions(
                    simulation.gateways.stream().map(GatewayServer::stallDisk).toList());

            simulation.runForMs(stallMs);
            repairLogs.run();
            repairGateways.run();
            simulation.runForMs(1_000);

            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            long refusedCount = workload.getRefusedCount();
            long unknownCount = workload.getUnknownCount();
            simulation.runForMs(2_000);
            assertThat(workload.getDisconnectCount()).isEqualTo(disconnectCount);
            assertThat(listLinks(workload)).as("the traders' connections").isEqualTo(links);
            assertThat(workload.listRefusalReasons()).doesNotContain(Refusal.NO_MAJORITY);
            assertThat(workload.getRefusedCount()).isEqualTo(refusedCount);
            assertThat(workload.getUnknownCount()).isEqualTo(unknownCount);
            assertThat(gaps.getMaxGapMs()).isLessThan(50);
            if (stallMs < 500) {
                assertThat(refusedCount).as("refusals for a brief stall").isZero();
            }
        });
    }

    private static List<?> listLinks(Workload workload) {
        return IntStream.range(0, TRADER_COUNT)
                .mapToObj(index -> workload.getSession(index).getLink())
                .toList();
    }
}
