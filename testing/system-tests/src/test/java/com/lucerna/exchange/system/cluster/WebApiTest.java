package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The order and the limits of web calls. The acceptance tests cover the calls themselves, through CCXT. */
@Timeout(120)
final class WebApiTest {
    private static final int MAX_CONNECTIONS = 6;

    private static TestExchange exchange;
    private static int lastAddress = 1;

    private WebClient first;
    private WebClient second;

    @BeforeAll
    static void startExchange(@TempDir Path directory) throws IOException {
        exchange = new TestExchange(directory, 600_000);
        Files.writeString(
                exchange.getDeployment().getSettingsFile(),
                "[web]\nmax_connections = " + MAX_CONNECTIONS
                        + "\nmax_streams = 3\nanonymous_calls_per_second = 100\n");
        exchange.start();
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @BeforeEach
    void createClients() throws IOException {
        first = new WebClient(exchange.getDeployment(), "127.0.0." + ++lastAddress);
        second = new WebClient(exchange.getDeployment(), "127.0.0." + ++lastAddress);
    }

    @AfterEach
    void closeClients() {
        first.close();
        second.close();
    }

    @Test
    void refusesHistoryReadsWithoutAnArchive() {
        try (ExchangeClient client = exchange.connectNewTrader()) {
            assertThatThrownBy(() -> new HistoryClient(client).readPage(HistoryQuery.FILLS))
                    .hasMessage("refused: NO_ARCHIVE");
        }
    }

    @Test
    void executesCallsInOrderWhileTheKeyLogsIn() throws Exception {
        ApiKey key = createKey();
        WebClient.Stream stream = first.openStream();
        for (int id = 0; id < 50; id++) {
            stream.sendCall(
                    id,
                    "order.place",
                    WebClient.signParameters(
                            key,
                            Map.of(
                                    "symbol",
                                    "TEST-USD",
                                    "side",
                                    "BUY",
                                    "type",
                                    "LIMIT",
                                    "price",
                                    "999",
                                    "quantity",
                                    "0.001",
                                    "newClientOrderId",
                                    "order-" + id)));
        }

        Map<Integer, Long> orderIds = new TreeMap<>();
        for (int count = 0; count < 50; count++) {
            JsonNode reply = stream.takeReply();
            // A slow machine may refuse the first calls, which then have no effect.
            if (reply.at("/error/code").asInt(0) != -1008) {
                orderIds.put(
                        reply.path("id").asInt(),
                        reply.get("result").get("orderId").asLong());
            }
        }
        assertThat(List.copyOf(orderIds.values())).isNotEmpty().isSorted();
    }

    @Test
    void retryReturnsTheOriginalOrderAfterTheIdsOfBinarySessionsAreFree() throws Exception {
        ApiKey key = createKey();
        long orderId = placeImmediateOrder(key);

        try (ExchangeClient trader = exchange.connectClient(key.keyId())) {
            var order = new OrderRequest()
                    .setLimit(TestExchange.MARKET_ID, Side.BUY, 1, 1)
                    .setTimeInForce(TimeInForce.IOC)
                    .setClientOrderId("binary");
            assertThat(trader.placeOrder(order).isOk()).isTrue();
            while (!trader.placeOrder(order).isOk()) {
                Thread.sleep(200);
            }
        }

        assertThat(placeImmediateOrder(key)).isEqualTo(orderId);
    }

    @Test
    void retryOfAnAmendedOrderReturnsItAndPlacesNothing() throws Exception {
        ApiKey key = createKey();
        WebClient.Stream stream = first.openStream();
        JsonNode placed = sendBid(stream, key, "order.place", "900", Map.of("type", "LIMIT", "timeInForce", "GTC"))
                .get("result");
        assertThat(placed.has("isRetry")).isFalse();
        sendBid(stream, key, "order.modify", "901", Map.of());

        JsonNode retry = sendBid(stream, key, "order.place", "900", Map.of("type", "LIMIT", "timeInForce", "GTC"));
        assertThat(retry.at("/result/orderId")).as("%s", retry).isEqualTo(placed.get("orderId"));
        assertThat(retry.at("/result/price").asDouble()).isEqualTo(901);
        assertThat(retry.at("/result/isRetry").asBoolean()).isTrue();
        assertThat(sendBid(stream, key, "order.place", "901", Map.of("type", "LIMIT", "timeInForce", "GTC"))
                        .at("/error/code")
                        .asInt())
                .isEqualTo(-4116);
    }

    private long placeImmediateOrder(ApiKey key) throws Exception {
        JsonNode order = sendBid(
                        first.openStream(), key, "order.place", "900", Map.of("type", "LIMIT", "timeInForce", "IOC"))
                .get("result");
        assertThat(order.get("cancelReason").asString()).isEqualTo("UNFILLED_REMAINDER");
        return order.get("orderId").asLong();
    }

    private static JsonNode sendBid(
            WebClient.Stream stream, ApiKey key, String method, String price, Map<String, String> options)
            throws Exception {
        Map<String, String> terms = new HashMap<>(options);
        terms.putAll(Map.of("symbol", "TEST-USD", "side", "BUY", "price", price, "quantity", "0.001"));
        terms.put(method.equals("order.place") ? "newClientOrderId" : "origClientOrderId", "retried");
        JsonNode reply;
        do {
            stream.sendCall(1, method, WebClient.signParameters(key, terms));
            reply = stream.takeReply();
        } while (reply.get("status").asInt() == 503);
        return reply;
    }

    @Test
    void limitsAnonymousCallsByAddressAndNotSignedOnes() throws Exception {
        ApiKey key = createKey();
        assertThat(first.getSigned("/fapi/v3/account", key).statusCode()).isEqualTo(200);
        WebClient.Stream stream = first.openStream();
        for (int id = 0; id < 200; id++) {
            stream.sendCall(id, "depth", Map.of("symbol", "TEST-USD"));
        }

        List<Integer> statuses = new ArrayList<>();
        while (!statuses.contains(429)) {
            statuses.add(stream.takeReply().get("status").asInt());
        }

        assertThat(second.getPublic("/fapi/v1/depth?symbol=TEST-USD").statusCode())
                .isEqualTo(200);
        assertThat(first.getSigned("/fapi/v3/account", key).statusCode()).isEqualTo(200);
    }

    @Test
    void sharesStreamsBetweenAddresses() throws Exception {
        WebClient.Stream greedy = first.openStream();
        greedy.sendCall(1, "SUBSCRIBE", List.of("test-usd@depth", "test-usd@trade", "test-usd@markPrice"));
        assertThat(greedy.takeReply().get("status").asInt()).isEqualTo(200);
        greedy.sendCall(2, "SUBSCRIBE", List.of("test-usd@aggTrade"));
        assertThat(greedy.takeReply().get("status").asInt()).isEqualTo(429);

        WebClient.Stream other = second.openStream();
        other.sendCall(1, "SUBSCRIBE", List.of("test-usd@depth"));

        assertThat(other.takeReply().get("status").asInt()).isEqualTo(200);
        assertThat(greedy.closeReason.join()).contains("max_streams");
    }

    @Test
    void sharesConnectionsBetweenAddresses() throws Exception {
        List<WebClient.Stream> streams = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (streams.size() <= MAX_CONNECTIONS) {
                        streams.add(first.openStream());
                    }
                })
                .isInstanceOf(CompletionException.class);

        assertThat(second.openStream().closeReason).isNotDone();
        assertThat(streams.getLast().closeReason).isNotDone();
    }

    @Test
    void listsNoMoreOrdersThanItCanHoldInMemory() throws Exception {
        ApiKey key = createKey();
        placeRestingOrders(key, 100_000);
        exchange.administer(new AdminCommands().setAccount(key.keyId(), 100_000, /* the default rate */ 0));
        assertThat(JsonMapper.shared().readTree(readOpenOrders(key)).size()).isEqualTo(100_000);

        placeRestingOrders(key, 100_000);
        assertThat(JsonMapper.shared().readTree(readOpenOrders(key)).size()).isEqualTo(200_000);

        placeRestingOrders(key, 1);

        assertThat(readOpenOrders(key)).contains("More than 200000 orders");
    }

    /** Each of these replies exceeds the owner's limit of bytes, so the next read must wait. */
    private String readOpenOrders(ApiKey key) throws Exception {
        long deadlineNs = System.nanoTime() + TestExchange.TIMEOUT.toNanos();
        while (true) {
            String body = first.getSigned("/fapi/v1/openOrders", key).body();
            if (!body.contains("replies exceed its limit of bytes") || System.nanoTime() - deadlineNs > 0) {
                return body;
            }
            Thread.sleep(500);
        }
    }

    private static void placeRestingOrders(ApiKey key, int orderCount) {
        exchange.administer(new AdminCommands().setAccount(key.keyId(), 300_000, 1_000_000));
        try (ExchangeClient trader = exchange.connectClient(key.keyId())) {
            var order = new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.BUY, TestExchange.PRICE_TICKS - 1, 1);
            for (int remainingCount = orderCount; remainingCount > 0; remainingCount -= 200) {
                var commands = new Commands();
                IntStream.range(0, Math.min(200, remainingCount)).forEach(_ -> commands.placeOrder(order));
                trader.executeBatch(commands);
            }
        }
    }

    @Test
    void describesAnOrderThatWasFilledBeforeTheGatewayHadASession() throws Exception {
        ApiKey key = createKey();
        long orderId;
        try (ExchangeClient seller = exchange.connectClient(key.keyId());
                ExchangeClient buyer = exchange.connectNewTrader()) {
            orderId = seller.placeOrder(
                            new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.SELL, TestExchange.PRICE_TICKS, 5))
                    .orderId();
            buyer.placeOrder(
                    new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.BUY, TestExchange.PRICE_TICKS, 2));
        }
        WebClient.Stream stream = first.openStream();
        do {
            stream.sendCall(1, "userDataStream.start", Map.of("apiKey", key.computeWebKey()));
        } while (stream.takeReply().get("status").asInt() == 503);

        stream.sendCall(
                2,
                "order.cancel",
                WebClient.signParameters(key, Map.of("symbol", "TEST-USD", "orderId", Long.toString(orderId))));

        JsonNode order = stream.takeReply().get("result");
        assertThat(List.of("origQty", "executedQty", "avgPrice", "cumQuote"))
                .map(name -> order.get(name).asDouble())
                .containsExactly(0.005, 0.002, 1_000.0, 2.0);
    }

    @Test
    void refusesTheObserverKeyAndARevokedKey() throws Exception {
        ApiKey key = createKey();
        exchange.administer(new AdminCommands().revokeKey(key.keyId()));

        for (ApiKey refusedKey :
                List.of(key, key, DeploymentClients.deriveApiKey(exchange.getDeployment(), Limits.OBSERVER_KEY_ID))) {
            assertThat(first.getSigned("/fapi/v3/account", refusedKey).statusCode())
                    .isEqualTo(401);
        }
    }

    private static ApiKey createKey() {
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            return DeploymentClients.deriveApiKey(
                    exchange.getDeployment(), trader.getAccount().accountId());
        }
    }
}
