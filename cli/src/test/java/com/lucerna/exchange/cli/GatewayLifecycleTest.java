package com.lucerna.exchange.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops and kills real gateway processes under their clients. Gateway 1 relays the public feeds. */
class GatewayLifecycleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int MARKET_ID = 1;
    private static final int MOVING_ACCOUNT_ID = 2;
    private static final int STRANDED_ACCOUNT_ID = 3;

    private static LocalCluster cluster;
    private static Deployment deployment;

    @BeforeAll
    static void startExchange(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.create(directory.resolve("exchange"), DeploymentPlan.createLocal(3, 2, 1, 600_000));
        deployment = cluster.getDeployment();
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Files.writeString(
                    deployment.getSettingsFile(),
                    "[gateway]\ndefault_requests_per_second = 100000\nrelays = [{ gateway = 1, port = %d }]\n"
                            .formatted(socket.getLocalPort()));
        }
        cluster.disableSpinning().start();
        var commands = new AdminCommands().setMarket(createMarket());
        for (int accountId : List.of(MOVING_ACCOUNT_ID, STRANDED_ACCOUNT_ID)) {
            commands.setAccount(accountId, 0, 0)
                    .issueKey(accountId, accountId, Set.of(Scope.READ, Scope.TRADE, Scope.ORACLE));
            try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
                registry.fundAccounts(FundingRequest.createFaucetRequest(
                        accountId, List.of(new Grant(accountId, 0, 1_000_000_000_000L))));
            }
        }
        try (ExchangeClient admin = DeploymentClients.connectClient(deployment, Limits.ADMIN_KEY_ID, 0)) {
            assertThat(admin.administer(commands, DeploymentClients.createAdminSigner(deployment))
                            .code())
                    .isEqualTo(ResultCode.OK);
        }
        try (ExchangeClient oracle = DeploymentClients.connectClient(deployment, STRANDED_ACCOUNT_ID, 1)) {
            oracle.execute(new Commands().reportPrices(new int[] {MARKET_ID}, new long[] {1_000}));
            Waits.waitUntil(
                    "the deposits are credited",
                    TIMEOUT,
                    () -> oracle.getAccount().cash() > 0);
        }
    }

    @AfterAll
    static void stopExchange() {
        cluster.close();
    }

    private static MarketParameters createMarket() {
        return new MarketParameters(
                MARKET_ID,
                "TEST",
                10_000_000,
                1_000_000,
                100,
                500,
                500_000,
                50_000,
                10_000,
                5_000,
                0,
                0,
                10_000_000_000L,
                1_000_000,
                10_000_000,
                0,
                0,
                0,
                1,
                List.of(new MarketParameters.MarginTier(0, 100_000)));
    }

    private static ExchangeClient connectWithCancelOnDisconnect(int accountId, int gatewayCount) {
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, 0).subList(0, gatewayCount),
                DeploymentClients.deriveApiKey(deployment, accountId));
        return ExchangeClient.connect(options.withCancelOnDisconnect(true), deployment.getAuthorityCertificateFile());
    }

    private static long placeOrder(ExchangeClient client, Side side, long priceTicks) {
        CommandResult result = client.placeOrder(new OrderRequest().setLimit(MARKET_ID, side, priceTicks, 1));
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return result.orderId();
    }

    private static void restartGateway(Node gateway) {
        cluster.startNode(gateway);
        cluster.waitUntilReady(List.of(gateway));
    }

    @Test
    void rollingRestartLosesNoOrderAndNoEvent() {
        try (ExchangeClient client = connectWithCancelOnDisconnect(MOVING_ACCOUNT_ID, 2)) {
            var feedOrderCount = new AtomicInteger();
            client.watchBook(
                    MARKET_ID,
                    book -> feedOrderCount.set((int) book.getDepth(1).bids().stream()
                            .mapToLong(level -> level.lots())
                            .sum()));
            CompletableFuture<Void> restarts = CompletableFuture.runAsync(() -> {
                for (Node gateway : Node.listGateways(deployment)) {
                    cluster.stopNodes(List.of(gateway));
                    restartGateway(gateway);
                }
            });
            List<Long> orderIds = new ArrayList<>();
            Waits.waitUntil("both gateways have restarted", TIMEOUT.multipliedBy(3), () -> {
                for (int index = 0; index < 10; index++) {
                    orderIds.add(placeOrder(client, Side.BUY, 900));
                }
                return restarts.isDone();
            });
            restarts.join();
            assertThat(client.getOpenOrders(MARKET_ID).stream()
                            .map(OrderState::orderId)
                            .toList())
                    .isEqualTo(orderIds);
            Waits.waitUntil("the feed shows every order", TIMEOUT, () -> feedOrderCount.get() == orderIds.size());
        }
    }

    @Test
    void cancelsTheOrdersOfASessionWhoseGatewayDied() {
        Node gateway = Node.ofGateway(0);
        try (ExchangeClient stranded = connectWithCancelOnDisconnect(STRANDED_ACCOUNT_ID, 1);
                ExchangeClient observer = DeploymentClients.connectClient(deployment, STRANDED_ACCOUNT_ID, 1)) {
            placeOrder(stranded, Side.SELL, 1_100);
            assertThat(observer.getOpenOrders(MARKET_ID)).hasSize(1);
            cluster.killNode(gateway);
            Waits.waitUntil(
                    "the order is cancelled",
                    TIMEOUT,
                    () -> observer.getOpenOrders(MARKET_ID).isEmpty());
        } finally {
            restartGateway(gateway);
        }
    }
}
