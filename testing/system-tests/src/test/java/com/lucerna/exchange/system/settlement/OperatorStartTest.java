package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts real operator processes on wrong or damaged files. {@link ForeignDiskTest} has the checks' other cases. */
class OperatorStartTest {
    private static final long LONG_EPOCH_MS = 86_400_000;
    private static final int ORDER_COUNT = 50;

    @TempDir
    Path directory;

    @Test
    void newerLogOfAnotherExchangeAndAnotherOperatorsKeyAreRefused() throws IOException {
        try (var production = new TestExchange(directory.resolve("production"), LONG_EPOCH_MS);
                var staging = new TestExchange(directory.resolve("staging"), LONG_EPOCH_MS)) {
            int accountId = placeOrdersAndStop(production, ORDER_COUNT);
            placeOrdersAndStop(staging, 10 * ORDER_COUNT);
            LocalCluster cluster = production.getCluster();
            Deployment deployment = production.getDeployment();
            Node node = cluster.listOperators().getFirst();
            Path dataDirectory = deployment.getDataDirectory(node.getName());
            Path ownData = Files.move(dataDirectory, directory.resolve("own-data"));
            Files.move(staging.getDeployment().getDataDirectory(node.getName()), dataDirectory);

            cluster.startNode(node);
            Waits.waitUntil(
                    "the operator has exited or reports its status",
                    TestExchange.TIMEOUT,
                    () -> cluster.findProcess(node).isEmpty()
                            || cluster.getStatusClient().readStatus(node).isPresent());
            cluster.listNodes().stream().filter(other -> !other.equals(node)).forEach(cluster::startNode);
            cluster.waitUntilReady(Node.listGateways(deployment));
            try (ExchangeClient trader = production.connectClient(accountId)) {
                assertThat(trader.getOpenOrders(TestExchange.MARKET_ID)).hasSize(ORDER_COUNT);
            }
            assertThat(readLogAfterExit(cluster, node))
                    .contains(dataDirectory + " belongs to exchange_id="
                            + staging.getDeployment().exchange().exchangeId());

            Files.move(dataDirectory, directory.resolve("foreign-data"));
            Files.move(ownData, dataDirectory);
            Path keyFile = deployment.getSigningKeyFile(node.getName());
            Files.copy(deployment.getSigningKeyFile("operator-1-1"), keyFile, StandardCopyOption.REPLACE_EXISTING);
            cluster.startNode(node);
            assertThat(readLogAfterExit(cluster, node)).contains(keyFile + " has public_key=");
        }
    }

    @Test
    void damagedSnapshotRaisesAnAlarmThatNamesTheFile() throws IOException {
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            trading.tradeUntilRegistered();
            trading.runCommand("admin", "set-epoch-length", LONG_EPOCH_MS / 1000)
                    .expectSuccess();
            Node leader = trading.cluster.waitForLeader();
            Node follower = trading.exchange.listFollowers(leader).getFirst();
            long changeTimeMs = System.currentTimeMillis();
            trading.tradeUntil(
                    "the last short epoch has ended",
                    leader,
                    report -> report.execution().timeMs() > changeTimeMs + 2 * TradingExchange.EPOCH_LENGTH_MS);
            long lastEpoch = trading.getReport(leader).epoch() - 1;
            trading.tradeUntil(
                    "the last snapshot is registered",
                    follower,
                    report -> report.snapshots().signedEpoch() == lastEpoch
                            && report.snapshots().registeredEpoch() == lastEpoch);
            trading.cluster.killNode(follower);
            String fileName = "epoch-%010d.chunks".formatted(lastEpoch);
            Path file = trading.exchange
                    .getDeployment()
                    .getSnapshotDirectory(follower.getName())
                    .resolve(fileName);
            Files.write(file, new byte[(int) Files.size(file)]);

            trading.exchange.waitUntilRecovered();

            trading.tradeUntil(
                    "an alarm names file=" + fileName,
                    follower,
                    report -> report.alarms().stream().anyMatch(alarm -> alarm.contains(fileName)));
        }
    }

    /** Returns the account that holds the orders. */
    private static int placeOrdersAndStop(TestExchange exchange, int orderCount) {
        try (exchange;
                ExchangeClient trader = exchange.start().connectNewTrader()) {
            Stream.generate(() ->
                            new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.BUY, TestExchange.PRICE_TICKS, 1))
                    .limit(orderCount)
                    .forEach(order -> TradingExchange.placeOrder(trader, order));
            return trader.getAccount().accountId();
        }
    }

    private static String readLogAfterExit(LocalCluster cluster, Node node) throws IOException {
        Waits.waitUntil(
                node.getName() + " has exited",
                TestExchange.TIMEOUT,
                () -> cluster.findProcess(node).isEmpty());
        return Files.readString(cluster.getDeployment().getLogFile(node.getName()));
    }
}
