package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.agrona.CloseHelper;

/** A {@link TestExchange} with short epochs and small log segments, and two traders who trade with each other. */
final class TradingExchange implements AutoCloseable {
    static final long EPOCH_LENGTH_MS = 1000;
    private static final String SETTINGS = """
            [log]
            segment_bytes = 131072
            max_payload_bytes = 65536
            [operator]
            outvote_retry_ms = 5000
            """;

    final TestExchange exchange;
    final LocalCluster cluster;
    final HttpRegistry registry;
    ExchangeClient buyer;
    ExchangeClient seller;
    private long tradedLots;

    TradingExchange(Path directory) throws IOException {
        this(directory, 1);
    }

    TradingExchange(Path directory, int registryReplicaCount) throws IOException {
        Files.writeString(Files.createDirectories(directory).resolve("settings.toml"), SETTINGS);
        exchange = new TestExchange(directory, EPOCH_LENGTH_MS);
        if (registryReplicaCount > 1) {
            DeploymentBuilder.setRegistryHosts(
                    exchange.getDeployment(),
                    Collections.nCopies(registryReplicaCount, DeploymentPlan.LOOPBACK),
                    Provisioner.createProvisioner(null));
        }
        cluster = exchange.getCluster();
        registry = HttpRegistry.createClient(exchange.getDeployment());
    }

    void startTrading() {
        exchange.start();
        buyer = exchange.connectNewTrader();
        seller = exchange.connectNewTrader();
    }

    CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }

    /** Makes one trade of one lot, and checks that the buyer's position counts every trade so far. */
    void tradeOneLot() {
        placeOrder(seller, new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.SELL, TestExchange.PRICE_TICKS, 1));
        placeOrder(buyer, new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.BUY, TestExchange.PRICE_TICKS, 1));
        assertThat(buyer.getAccount().positions().getFirst().lots()).isEqualTo(++tradedLots);
    }

    void tradeUntil(String description, BooleanSupplier condition) {
        Waits.waitUntil(description, TestExchange.TIMEOUT, () -> {
            tradeOneLot();
            return condition.getAsBoolean();
        });
    }

    void tradeUntil(String description, Node operator, Predicate<OperatorReport> condition) {
        tradeUntil(description, () -> findReport(operator).filter(condition).isPresent());
    }

    /** Trades until the registry holds a checkpoint of an epoch that starts after this call. */
    void tradeUntilRegistered() {
        long currentEpoch = getReport(cluster.waitForLeader()).epoch();
        tradeUntil("a later epoch is registered", () -> registry.getStatus().latestEpoch() > currentEpoch);
    }

    OperatorReport getReport(Node operator) {
        return Waits.waitForValue(
                "the status of " + operator.getName(), TestExchange.TIMEOUT, () -> findReport(operator));
    }

    void closeTraders() {
        CloseHelper.closeAll(buyer, seller);
        buyer = null;
        seller = null;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(this::closeTraders, registry, exchange);
    }

    private Optional<OperatorReport> findReport(Node operator) {
        return cluster.getStatusClient().readStatus(operator).map(status -> OperatorReport.fromJson(status.toString()));
    }

    static void placeOrder(ExchangeClient client, OrderRequest order) {
        assertThat(client.placeOrder(order).code()).isEqualTo(ResultCode.OK);
    }
}
