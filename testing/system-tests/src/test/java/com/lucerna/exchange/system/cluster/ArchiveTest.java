package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AccountStream;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An archive on real processes, through crashes, an upgrade and the loss of every operator's disk. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArchiveTest {
    private static final long EPOCH_LENGTH_MS = 2000;
    private static final Node ARCHIVE = Node.ofArchive(0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestExchange exchange;
    private static LocalCluster cluster;
    private static ExchangeClient maker;
    private static ExchangeClient taker;
    private static final List<AccountEvent> MAKER_EVENTS = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        cluster = exchange.start().getCluster();
        maker = exchange.connectNewTrader();
        taker = exchange.connectNewTrader();
        watchAccount(maker, MAKER_EVENTS);
    }

    @AfterAll
    static void stopExchange() {
        maker.close();
        taker.close();
        exchange.close();
    }

    @Test
    @Order(1)
    void operatorsKeepTheLogWhileTheArchiveIsDown() {
        waitUntilArchived();
        cluster.killNode(ARCHIVE);
        executeTrade("while-down");
        assertThatThrownBy(() -> maker.call(HistoryQuery.FILLS::readPage))
                .isInstanceOf(ExchangeException.Refused.class);
        long epoch = readLeaderStatus().path("epoch").asLong();
        Waits.waitUntil(
                "four epochs have ended",
                TestExchange.TIMEOUT,
                () -> readLeaderStatus().path("epoch").asLong() > epoch + 3);
        cluster.startNode(ARCHIVE);
        checkWholeLog();
        checkMakerHistory();
    }

    @Test
    @Order(2)
    void followsAnUpgrade() {
        new UpgradeRun(cluster, TestExchange.TIMEOUT, _ -> {}).upgradeOperators(3, JavaLauncher.forThisBuild());
        checkWholeLog();
        Waits.waitUntil(
                "each generation has a snapshot",
                TestExchange.TIMEOUT,
                () -> waitUntilArchived().path("snapshotEpochs").size() == 2);
    }

    @Test
    @Order(3)
    void keepsTheHistoryThroughACrashOfEveryProcessAndAWipedIndex() throws IOException {
        executeTrade("before-crash");
        cluster.close();
        IoUtil.delete(
                exchange.getDeployment()
                        .getDataDirectory(ARCHIVE.getName())
                        .resolve("index")
                        .toFile(),
                false);
        cluster.start();
        executeTrade("after-crash");
        checkMakerHistory();
        assertThat(new HistoryClient(maker)
                        .findOrder("while-down", 0)
                        .orElseThrow()
                        .status())
                .isEqualTo(OrderStatus.FILLED);
        assertThat(new HistoryClient(maker).findOrder("never-sent", 0)).isEmpty();

        List<AccountEvent> resumed = new CopyOnWriteArrayList<>();
        watchAccount(taker, resumed);
        executeTrade("while-resuming");
        long lastSequence = taker.getAccount().sequence();
        Waits.waitUntil("the stream has resumed", TestExchange.TIMEOUT, () -> resumed.size() >= lastSequence);
        assertThat(resumed.stream().map(AccountEvent::sequence))
                .isEqualTo(LongStream.rangeClosed(1, lastSequence).boxed().toList());
    }

    @Test
    @Order(4)
    void answersTheWebCallsAndTheCommandsAtOnce() throws Exception {
        int accountId = maker.getAccount().accountId();
        exchange.administer(new AdminCommands().settleFunding(TestExchange.MARKET_ID, 100_000));
        executeTrade("-1");
        ApiKey key = DeploymentClients.deriveApiKey(exchange.getDeployment(), accountId);
        try (var web = new WebClient(exchange.getDeployment(), "127.0.0.1")) {
            assertThat(listValues(web.getSigned("/fapi/v1/userTrades", key), "qty"))
                    .hasSize(5)
                    .containsOnly("0.003");
            assertThat(listValues(web.getSigned("/fapi/v1/allOrders", key, Map.of("limit", "2")), "clientOrderId"))
                    .containsExactly("while-resuming", "-1");
            assertThat(listValues(web.getSigned("/fapi/v1/income", key), "incomeType"))
                    .containsOnly("TRANSFER", "COMMISSION", "FUNDING_FEE");
            assertThat(listValues(web.getSigned("/fapi/v1/forceOrders", key), "time"))
                    .isEmpty();
            assertThat(listValues(
                            web.getSigned(
                                    "/fapi/v1/order",
                                    key,
                                    Map.of("symbol", "TEST-USD", "origClientOrderId", "while-down")),
                            "status"))
                    .containsExactly("FILLED");
            assertThat(listValues(web.getPublic("/fapi/v1/trades?symbol=TEST-USD"), "price"))
                    .hasSize(5)
                    .containsOnly("1000.00");
            assertThat(listValues(web.getPublic("/fapi/v1/fundingRate"), "fundingRate"))
                    .containsExactly("0.000100000");
            assertThat(JsonMapper.shared()
                            .readTree(web.getPublic("/fapi/v1/klines?symbol=TEST-USD&interval=5m")
                                    .body())
                            .valueStream()
                            .mapToInt(candle -> candle.get(8).asInt())
                            .sum())
                    .isEqualTo(5);
        }
        assertThat(runCommand("statement", "--key", accountId).expectSuccess())
                .contains(",OPENING,,,,0.000000\r\n", ",FUNDING,TEST-USD,")
                .endsWith(",CLOSING,,,,"
                        + Decimals.toCashAmount(maker.getAccount().cash()) + "\r\n");
        assertThat(runCommand("history", "orders", "--account", accountId).expectSuccess())
                .contains(",'-1,SELL,1000.00,0.003,0.003,FILLED");
        assertThat(runCommand("history", "trades").expectSuccess().lines().skip(1))
                .hasSize(5)
                .allMatch(line -> line.contains(",BUY,1000.00,0.003," + accountId + ","));
        for (HistoryQuery<?> query : List.of(HistoryQuery.AUDITED_TRADES, HistoryQuery.FILLS.withAccount(accountId))) {
            assertThatThrownBy(() -> new HistoryClient(taker).readPage(query)).hasMessageContaining("NOT_PERMITTED");
        }
    }

    @Test
    @Order(5)
    void restoresTheExchangeFromTheArchiveAlone() {
        executeTrade("before-disaster");
        AccountState account = maker.getAccount();
        // Without a majority no further checkpoint is signed, so the archive reaches the last one.
        exchange.listFollowers(cluster.waitForLeader()).forEach(cluster::killNode);
        Node survivor = cluster.listOperators().stream()
                .filter(node -> cluster.findProcess(node).isPresent())
                .findAny()
                .orElseThrow();
        waitForPosition(Waits.waitForValue(
                        "the last operator stops leading",
                        TestExchange.TIMEOUT,
                        () -> findStatus(survivor)
                                .filter(status ->
                                        !status.path("role").asString().equals("LEADER")))
                .path("verifiedPosition")
                .asLong());
        cluster.listOperators().forEach(new ProcessFaults(cluster)::wipeDisk);
        Node.listGateways(exchange.getDeployment()).forEach(cluster::killNode);

        assertThat(runCommand("replay", "archive-0").expectSuccess()).contains("epoch=1 ", "status=reproduced");
        assertThat(runCommand("restore", "archive-0", "--accept-loss").expectSuccess())
                .contains("archive-0 ends at position=", "LOST");
        cluster.start();
        try (ExchangeClient restored = exchange.connectClient(account.accountId())) {
            assertThat(restored.getAccount()).isEqualTo(account);
            restored.placeOrder(createOrder(Side.SELL).setClientOrderId("after-disaster"));
            assertThat(new HistoryClient(restored).readRows(HistoryQuery.ORDERS).map(OrderState::clientOrderId))
                    .endsWith("before-disaster", "after-disaster");
        }
        checkWholeLog();
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }

    private static List<String> listValues(HttpResponse<String> response, String name) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body()).findValuesAsString(name);
    }

    private static OrderRequest createOrder(Side side) {
        return new OrderRequest().setLimit(TestExchange.MARKET_ID, side, TestExchange.PRICE_TICKS, 3);
    }

    private static void executeTrade(String clientOrderId) {
        maker.placeOrder(createOrder(Side.SELL).setClientOrderId(clientOrderId));
        assertThat(taker.placeOrder(createOrder(Side.BUY)).status()).isEqualTo(OrderStatus.FILLED);
    }

    private static void watchAccount(ExchangeClient client, List<AccountEvent> events) {
        new HistoryClient(client).watchAccount(1, new AccountStream.Listener() {
            @Override
            public void onEvent(AccountEvent event) {
                events.add(event);
            }

            @Override
            public void onMissingEvents(long firstSequence, long lastSequence) {
                throw new AssertionError("events are missing from sequence=" + firstSequence);
            }
        });
    }

    private static void checkMakerHistory() {
        AccountState account = maker.getAccount();
        Waits.waitUntil(
                "the maker has its events", TestExchange.TIMEOUT, () -> MAKER_EVENTS.size() == account.sequence());
        var history = new HistoryClient(maker);
        assertThat(history.readRows(HistoryQuery.FILLS).toList())
                .isNotEmpty()
                .isEqualTo(MAKER_EVENTS.stream()
                        .filter(AccountEvent.Fill.class::isInstance)
                        .toList());
        assertThat(history.readRows(HistoryQuery.LEDGER)
                        .mapToLong(LedgerEntry::amount)
                        .sum())
                .isEqualTo(account.cash());
    }

    private static void checkWholeLog() {
        JsonNode status = waitUntilArchived();
        assertThat(status.path("firstPosition").asLong()).isEqualTo(1);
        assertThat(status.get("holes").size()).isZero();
    }

    private static JsonNode waitUntilArchived() {
        return waitForPosition(readLeaderStatus().path("verifiedPosition").asLong());
    }

    private static JsonNode waitForPosition(long position) {
        return Waits.waitForValue(
                "the archive has position=" + position,
                TestExchange.TIMEOUT,
                () -> findStatus(ARCHIVE)
                        .filter(status -> status.path("archivedPosition").asLong() >= position));
    }

    private static JsonNode readLeaderStatus() {
        return Waits.waitForValue(
                "the leader answers", TestExchange.TIMEOUT, () -> findStatus(cluster.waitForLeader()));
    }

    private static Optional<JsonNode> findStatus(Node node) {
        return Optional.ofNullable(
                cluster.getStatusClient().readStatuses(List.of(node)).get(node));
    }
}
