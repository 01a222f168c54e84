package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore of two operators from a standby, while the third comes back on its own host with the lost history. */
final class StandbyRestoreTest extends RunbookFixture {
    @Test
    void theRestoredMajorityTradesAndRefusesTheOperatorThatMissedTheRestore() throws IOException {
        Deployment deployment = exchange.start().getDeployment();
        int keyId;
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            keyId = trader.getAccount().accountId();
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("kept"));
        }
        var upgrade = new Upgrade(cluster);
        List<Node> standby = Node.listOperators(deployment, upgrade.startStandby(3, JavaLauncher.forThisBuild()));
        long epoch = registry.getStatus().latestEpoch() + 2;
        waitForCheckpoint(epoch);
        // Without an operator and all gateways no further checkpoint is signed.
        Node.listGateways(deployment).forEach(cluster::killNode);
        Node missing = Node.ofOperator(1, 2);
        cluster.killNode(missing);
        Waits.waitUntil(
                "the standby is past the last checkpoint",
                TIMEOUT,
                () -> cluster.getStatusClient().readStatuses(List.of(standby.getFirst())).values().stream()
                        .anyMatch(status -> status.findPath("epoch").asLong(0)
                                > registry.getStatus().latestEpoch() + 1));
        cluster.listOperators().forEach(cluster::killNode);
        Deployment otherHost = copyDeployment(deployment, missing);

        assertThat(CommandRun.runCommand(
                                deployment.directory(),
                                "restore",
                                standby.getFirst().getName(),
                                "--accept-loss",
                                "--id",
                                "0,1")
                        .expectSuccess())
                .contains("restored operator-1-0", "restored operator-1-1");
        try (var otherCluster = new LocalCluster(otherHost, /* isDetached= */ false).disableCpuPlacement()) {
            otherCluster.startNode(missing);
            List<Node> restored = cluster.listNodes().stream()
                    .filter(node -> !node.equals(missing))
                    .toList();
            restored.forEach(cluster::startNode);
            cluster.waitUntilReady(restored);
            Waits.waitUntil(
                    "the missing operator is refused",
                    TIMEOUT,
                    () -> TomlFiles.readText(otherHost.getLogFile(missing.getName()))
                            .contains("does not have history_id=0"));
            try (ExchangeClient trader = exchange.connectClient(keyId)) {
                trader.placeOrder(createOrder(Side.BUY).setClientOrderId("new"));
                assertThat(trader.getOpenOrders(MARKET_ID))
                        .extracting(OrderState::clientOrderId)
                        .containsExactlyInAnyOrder("kept", "new");
            }
        }
    }

    /** Copies the configuration and the files of {@code operator}. */
    private Deployment copyDeployment(Deployment deployment, Node operator) throws IOException {
        Path target = directory.resolve("other-host");
        try (Stream<Path> files =
                Files.find(deployment.directory(), 3, (_, attributes) -> attributes.isRegularFile())) {
            for (Path file : files.map(deployment.directory()::relativize).toList()) {
                if (file.getNameCount() == 1 || file.getName(1).toString().equals(operator.getName())) {
                    Files.createDirectories(target.resolve(file).getParent());
                    Files.copy(deployment.directory().resolve(file), target.resolve(file));
                }
            }
        }
        return Deployment.load(target);
    }
}
