package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus.Stage;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The new cluster loses all its disks after COMMIT, and before it has registered a checkpoint. */
final class LostSuccessorTest extends RunbookFixture {
    /** The registry must stop before the new cluster's first epoch ends. */
    private static final int LEAD_EPOCH_COUNT = 5;

    @Test
    void oldClustersLogRestoresTheNewCluster() {
        int keyId;
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            keyId = trader.getAccount().accountId();
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("kept"));
        }
        var upgrade = new Upgrade(cluster);
        int generation = upgrade.startStandby(3, JavaLauncher.forThisBuild());
        handOffWithoutRegistry(upgrade, generation);
        Node source =
                Waits.waitForValue(
                        "an old operator has COMMIT",
                        TIMEOUT,
                        () -> cluster
                                .getStatusClient()
                                .readStatuses(Node.listOperators(exchange.getDeployment(), 1))
                                .entrySet()
                                .stream()
                                .filter(entry -> entry.getValue()
                                        .path("handoff")
                                        .path("phase")
                                        .asString()
                                        .equals("COMMITTED"))
                                .map(Map.Entry::getKey)
                                .findFirst());
        List<Node> green = Node.listOperators(exchange.getDeployment(), generation);
        green.forEach(cluster::killNode);
        cluster.close();
        green.forEach(new ProcessFaults(cluster)::wipeDisk);
        startRegistry();

        assertThat(CommandRun.runCommand(
                                exchange.getDeployment().directory(), "restore", source.getName(), "--accept-loss")
                        .expectSuccess())
                .contains("restored operator-2-0", "restored operator-2-1", "restored operator-2-2");

        assertThat(cluster.listOperators()).isEqualTo(green);
        List<Node> servers = cluster.listNodes().stream()
                .filter(node -> !node.equals(Node.REGISTRY))
                .toList();
        servers.forEach(cluster::startNode);
        cluster.waitUntilReady(servers);
        try (ExchangeClient trader = exchange.connectClient(keyId)) {
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("new"));
            assertThat(trader.getOpenOrders(MARKET_ID))
                    .extracting(OrderState::clientOrderId)
                    .containsExactlyInAnyOrder("kept", "new");
        }
        Waits.waitUntil(
                "the new cluster has registered a checkpoint",
                TIMEOUT,
                () -> registry.getClusters().getConfirmedCluster().generation() == generation);
    }

    /** A busy machine can abort a handoff, which is then announced again. */
    private void handOffWithoutRegistry(Upgrade upgrade, int generation) {
        while (true) {
            Waits.waitUntil(
                    "the new cluster is ready",
                    TIMEOUT,
                    () -> upgrade.getStatus(generation).isReadyForAnnouncement()
                            && upgrade.findPendingAnnouncement().isEmpty());
            long epoch = Waits.waitForValue(
                    "the old cluster has a leader",
                    TIMEOUT,
                    () -> Optional.of(upgrade.getStatus(generation).epoch()).filter(value -> value > 0));
            long handoffEpoch = epoch + LEAD_EPOCH_COUNT;
            upgrade.announce(generation, handoffEpoch);
            Waits.waitUntil(
                    "the announcement is logged",
                    TIMEOUT,
                    () -> upgrade.getStatus(generation).handoffEpoch() == handoffEpoch);
            cluster.killNode(Node.REGISTRY);
            UpgradeStatus outcome = Waits.waitForValue(
                    "the handoff has an outcome",
                    TIMEOUT,
                    () -> Optional.of(upgrade.getStatus(generation))
                            .filter(status -> status.isHandedOff() || status.stage() == Stage.ABORTED));
            if (outcome.isHandedOff()) {
                return;
            }
            startRegistry();
        }
    }

    private void startRegistry() {
        cluster.startNode(Node.REGISTRY);
        cluster.waitUntilReady(List.of(Node.REGISTRY));
    }
}
