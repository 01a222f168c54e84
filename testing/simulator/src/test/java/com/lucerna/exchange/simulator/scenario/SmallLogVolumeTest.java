package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Log volumes that are smaller than {@code max_bytes}. */
class SmallLogVolumeTest {
    private static final long DEFAULT_BUDGET_BYTES = 7L << 30;

    @Test
    void tradingResumesAfterARequiredFollowerRunsShortOfLogSpace() {
        assertPassesUntraced(createShape(6_000, 1 << 20), simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable repairVolume = followers.getFirst().limitLogVolume(700 << 10);
            Runnable restart = followers.getLast().kill();
            var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
            for (int count = 0; count < 800; count++) {
                simulation.workload.sendOrders(count % 4, order, 20);
                simulation.runForMs(5);
            }
            simulation.runForMs(4_000);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            long acknowledgedCount = gaps.getAcknowledgedCount();

            simulation.workload.setTrading(true);
            simulation.runForMs(1_000);

            assertThat(gaps.getAcknowledgedCount())
                    .as(
                            "acknowledgments after the scheduled epoch end, with freeBytes=%d on the follower",
                            followers.getFirst().createReport().log().freeBytes())
                    .isGreaterThan(acknowledgedCount);
            repairVolume.run();
            restart.run();
        });
    }

    @Test
    void leaderWithoutGatewaysHandsOverOnSmallVolumes() {
        assertPassesUntraced(createShape(2_000, DEFAULT_BUDGET_BYTES), simulation -> {
            injectOnAll(simulation, operator -> operator.limitLogVolume(660 << 20));
            simulation.waitUntilHealthy();
            simulation.runForMs(1_500);
            OperatorServer leader = getLeader(simulation);
            Runnable heal =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), simulation.listGatewayHosts());

            simulation.runForMs(2_000);

            assertThat(getLeader(simulation))
                    .as("the leader after a cut from the gateways")
                    .isNotEqualTo(leader);
            heal.run();
        });
    }

    @Test
    void almostEmptyLogAcceptsOrdersOnSmallVolumes() {
        assertPassesUntraced(createShape(2_000, DEFAULT_BUDGET_BYTES), simulation -> {
            injectOnAll(simulation, operator -> operator.limitLogVolume(560 << 20));
            simulation.workload.setTrading(true);

            simulation.runForMs(1_000);

            assertThat(simulation.workload.listRefusalReasons())
                    .as("refusals with an almost empty log")
                    .isEmpty();
        });
    }

    /** The other follower fails only after the load has written several times the small volume. */
    @Test
    void followerWithASmallVolumeStaysAbleToCompleteAMajority() {
        assertPassesUntraced(createShape(8_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable repairVolume = followers.getFirst().limitLogVolume(700 << 10);
            var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
            for (int count = 0; count < 800; count++) {
                simulation.workload.sendOrders(count % 4, order, 20);
                simulation.runForMs(5);
            }

            assertThat(followers.getFirst().createReport().log().lastIndex())
                    .isGreaterThan(getLeader(simulation).createReport().log().lastIndex() - 10);
            Runnable restart = followers.getLast().kill();
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            long acknowledgedCount = gaps.getAcknowledgedCount();
            simulation.workload.setTrading(true);
            simulation.runForMs(500);

            assertThat(gaps.getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
            repairVolume.run();
            restart.run();
        });
    }

    @Test
    void fullFollowerThatTheMajorityDoesNotNeedCausesNoRefusal() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            Runnable repair = listFollowers(simulation).getFirst().limitLogSpace(0);
            simulation.workload.setTrading(true);
            simulation.runForMs(1_000);

            assertThat(simulation.workload.listRefusalReasons()).isEmpty();
            repair.run();
        });
    }
}
