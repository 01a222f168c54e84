package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops and kills real gateway processes under their clients. */
class GatewayLifecycleTest {

    private static TestExchange exchange;
    private static LocalCluster cluster;
    private static Deployment deployment;

    @BeforeAll
    static void startExchange(@TempDir Path directory) throws IOException {
        exchange = new TestExchange(directory.resolve("exchange"), 600_000);
        cluster = exchange.getCluster();
        deployment = exchange.getDeployment();

        exchange.start();
    }

    @AfterAll
    static void stopExchange() throws IOException {
        exchange.close();
    }

    /** Opens a second session of the account of {@code trader}, on the first {@code gatewayCount} gateways. */
    private static ExchangeClient connectWithCancelOnDisconnect(ExchangeClient trader, int gatewayCount) {
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, 0).subList(0, gatewayCount),
                DeploymentClients.deriveApiKey(deployment, trader.getAccount().accountId()));
        return exchange.connectClient(options.withSlot(1).withCancelOnDisconnect(true));
    }

    /** Takes the first answer, so an unknown outcome fails as a refusal does. */
    private static long placeOrder(ExchangeClient client, Side side, long priceTicks) {
        CommandResult result = client.submit(
                        new Commands().placeOrder(new OrderRequest().setLimit(MARKET_ID, side, priceTicks, 1)))
                .getFirst()
                .join();
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return result.orderId();
    }

    private static void restartGateway(Node gateway) {
        cluster.startNode(gateway);
        cluster.waitUntilReady(List.of(gateway));
    }

    @Test
    void rollingRestartRefusesNothingAndLosesNoOrderOrEvent() {
        try (ExchangeClient trader = exchange.connectNewTrader();
                ExchangeClient client = connectWithCancelOnDisconnect(trader, 2)) {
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
                    orderIds.add(placeOrder(client, Side.BUY, PRICE_TICKS - 1));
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
        try (ExchangeClient observer = exchange.connectNewTrader();
                ExchangeClient stranded = connectWithCancelOnDisconnect(observer, 1)) {
            placeOrder(stranded, Side.SELL, PRICE_TICKS + 1);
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
