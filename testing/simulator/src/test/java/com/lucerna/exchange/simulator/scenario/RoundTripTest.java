package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Server;
import com.lucerna.exchange.simulator.cluster.Shape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order takes one round trip to a majority, in three sites with round trips of 10, 30 and 36 ms. */
class RoundTripTest {
    private static final int SITE_COUNT = 3;

    /** One-way delays, by the sum of two different site indexes. */
    private static final int[] DELAYS_MS = {0, 5, 15, 18};

    /** Puts the leader and all gateways into site 0, and distributes the followers. */
    private static void separateSites(Simulation simulation) {
        Map<Server, Integer> siteIndexes = new LinkedHashMap<>();
        simulation.gateways.forEach(gateway -> siteIndexes.put(gateway, 0));
        siteIndexes.put(Scripts.getLeader(simulation), 0);
        List<OperatorServer> followers = Scripts.listFollowers(simulation);
        int operatorsPerSite = Math.ceilDiv(followers.size() + 1, SITE_COUNT);
        for (int index = 0; index < followers.size(); index++) {
            siteIndexes.put(followers.get(index), (index + 1) / operatorsPerSite);
        }
        siteIndexes.forEach((server, siteIndex) -> siteIndexes.forEach((other, otherIndex) -> {
            if (siteIndex < otherIndex) {
                simulation
                        .environment
                        .fabric()
                        .delayRoutes(server.getHost(), other.getHost(), DELAYS_MS[siteIndex + otherIndex]);
            }
        }));
    }

    private static double measureOrderMs(Simulation simulation) {
        var scheduler = simulation.environment.scheduler();
        long startNs = scheduler.getNowNs();
        simulation.workload.sendOrders(0, new OrderRequest().setLimit(1, Side.BUY, 9_900, 1), 1);
        scheduler.runUntil(() -> simulation.workload.getSession(0).getPendingCount() == 0, 5_000);
        return (scheduler.getNowNs() - startNs) / 1e6;
    }

    @ParameterizedTest(name = "operatorCount={0}")
    @ValueSource(ints = {3, 4, 5})
    void acknowledgesAfterOneRoundTrip(int operatorCount) {
        var shape = new Shape(operatorCount, List.of(1, 1, 1), 10_000, 50_000, 300_000, 16 << 20, 20);
        Scripts.assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            separateSites(simulation);
            simulation.runForMs(500);
            double[] latenciesMs = IntStream.range(0, 21)
                    .mapToDouble(_ -> measureOrderMs(simulation))
                    .sorted()
                    .toArray();
            assertThat(latenciesMs[latenciesMs.length / 2]).isBetween(10.0, 12.5);
        });
    }
}
