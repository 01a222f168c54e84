package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.FundingRate;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.faults.NetworkFaults;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.upgrade.RulesRaise;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.system.settlement.CommandRun;
import com.lucerna.exchange.transport.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Funding, liquidations, stops, cancel-on-disconnect, WebSockets and a relayed feed under faults of real processes, with
 * delayed messages between the operators, across a change of the rules version and a restore. No check depends on timing.
 */
final class FeatureFaultTest {
    private static final int MARKET_ID = PriceCrash.MARKET_ID;
    private static final long FUNDING_INTERVAL_MS = 1_000;
    private static final String SYMBOL = "FUNDEDUSDT";
    private static final long DISCONNECT_GRACE_MS = 750;
    private static final long AMPLE_DEPOSIT = 10_000_000_000_000L;
    private static final int ORACLE_ID = 100;

    /** At both index prices, the funding of this position is a whole number of cash units. */
    private static final long HOLDER_LOTS = 100_000;

    private static final long CASH_PER_TICK_LOT = 10;
    private static final Node RELAY = Node.ofGateway(0);
    private static final int ROOT_GATEWAY_INDEX = 1;
    private static final int RELAYED_GATEWAY_INDEX = 2;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<AutoCloseable> clients = new ArrayList<>();
    private TestExchange exchange;
    private LocalCluster cluster;
    private Deployment deployment;
    private NetworkFaults network;
    private ProcessFaults processes;
    private int makerId;
    private int holderId;
    private int stopTraderId;
    private int orderlyId;
    private int lostId;
    private int nextAccountId = ORACLE_ID + 1;

    private ExchangeClient oracle;
    private ExchangeClient maker;
    private ExchangeClient stopTrader;
    private AccountRecorder holderAccount;
    private AccountRecorder stopAccount;
    private MarketRecorder rootFeed;
    private MarketRecorder relayedFeed;
    private RecordingTrader load;
    private WebClient web;

    @BeforeEach
    void startExchange() throws IOException {
        exchange = new TestExchange(directory.resolve("exchange"), DeploymentPlan.createLocal(3, 3, 1, 2_000));
        cluster = exchange.getCluster();
        deployment = exchange.getDeployment();
        Path clusterFile = deployment.getClusterFile(1);
        Files.writeString(
                clusterFile,
                Files.readString(clusterFile)
                        .replaceFirst("rules_version = [0-9]+", "rules_version = " + (RulesVersion.CURRENT - 1)));
        DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK);
        network = new NetworkFaults(cluster, Duration.ofMillis(20));
        processes = new ProcessFaults(cluster);
        exchange.start();
        administer(new AdminCommands()
                .setMarket(TestExchange.createMarket(MARKET_ID, SYMBOL, 0))
                .setAccount(ORACLE_ID, 0, 0)
                .issueKey(ORACLE_ID, ORACLE_ID, Set.of(Scope.ORACLE)));
        makerId = createTrader(AMPLE_DEPOSIT);
        holderId = createTrader(AMPLE_DEPOSIT);
        stopTraderId = createTrader(AMPLE_DEPOSIT);
        orderlyId = createTrader(AMPLE_DEPOSIT);
        lostId = createTrader(AMPLE_DEPOSIT);
        connectClients();
        PriceCrash.reportIndex(oracle, PRICE_TICKS);
        PriceCrash.placeOrder(maker, new OrderRequest().setLimit(MARKET_ID, Side.SELL, PRICE_TICKS, HOLDER_LOTS));
        PriceCrash.placeOrder(
                connectClient(createOptions(holderId).withSlot(1)),
                new OrderRequest().setMarket(MARKET_ID, Side.BUY, HOLDER_LOTS));
        setFundingInterval(FUNDING_INTERVAL_MS);
    }

    @AfterEach
    void stopExchange() {
        CloseHelper.closeAll(this::closeClients, exchange, network);
    }

    @Test
    void featuresKeepTheirPromisesUnderFaults() throws Exception {
        checkCrash(prepareCrash(), () -> cluster.killNode(cluster.waitForLeader()));
        waitForFunding();
        exchange.waitUntilRecovered();

        checkCrash(prepareCrash(), () -> {
            network.setIsolated(cluster.waitForLeader(), true);
            cluster.killNode(RELAY);
        });
        waitForFunding();
        cluster.listOperators().forEach(operator -> network.setIsolated(operator, false));
        exchange.waitUntilRecovered();

        PriceCrash upgradedCrash = prepareCrash();
        upgradeWithoutAFollower();
        // The upgrade has raised the rules to a version with the index guard.
        administer(new AdminCommands().setMaxIndexMove(MARKET_ID, TestExchange.UNLIMITED_INDEX_MOVE_PPM));
        checkCrash(upgradedCrash, () -> processes.pauseNode(cluster.waitForLeader()));
        waitForFunding();
        cluster.listOperators().forEach(processes::resumeNode);
        load.checkPromises();

        PriceCrash restoredCrash = prepareCrash();
        List<AccountEvent> eventsBeforeRestore = holderAccount.readEvents();
        restoreFromLeader();
        checkCrash(restoredCrash, () -> cluster.killNode(cluster.waitForLeader()));
        assertThat(holderAccount.readEvents()).startsWith(eventsBeforeRestore.toArray(AccountEvent[]::new));
        checkFundingPayments();
        load.checkPromises();
    }

    private PriceCrash prepareCrash() {
        PriceCrash.reportIndex(oracle, PRICE_TICKS);
        try (ExchangeClient longTrader = connectClient(createOptions(createTrader(PriceCrash.LONG_DEPOSIT)))) {
            return PriceCrash.prepareCrash(maker, longTrader, stopTrader);
        }
    }

    /** Directly after {@code fault}, the index falls and a session with cancel-on-disconnect is lost. Another one logs out later. */
    private void checkCrash(PriceCrash crash, Runnable fault) throws InterruptedException {
        WebClient.Stream socket = openStreams();
        var longAccount = new AccountRecorder(connectClient(createOptions(crash.longAccountId())));
        var hasDisconnected = new AtomicBoolean();
        ExchangeClient orderly =
                connectClient(createOptions(orderlyId).withCancelOnDisconnect(true), new SessionListener() {
                    @Override
                    public void onDisconnect(String reason) {
                        hasDisconnected.set(true);
                    }
                });
        ExchangeClient lost = connectClient(createOptions(lostId).withCancelOnDisconnect(true));
        var ask = new OrderRequest().setLimit(MARKET_ID, Side.SELL, PRICE_TICKS + 1, 1);
        long keptOrderId = PriceCrash.placeOrder(orderly, ask);
        PriceCrash.placeOrder(lost, ask);

        fault.run();
        lost.call(session -> {
            Optional.ofNullable(session.getSession().detachLink()).ifPresent(Link::close);
            return CompletableFuture.completedFuture(true);
        });
        PriceCrash.reportIndex(oracle, PriceCrash.CRASH_TICKS);
        List<AccountEvent.Fill> fills = crash.checkSales(maker, longAccount, stopAccount);
        orderly.close();
        long logoutTimeMs = maker.getStatistics().timeMs();

        checkStreams(socket, fills);
        relayedFeed.checkEqualTo(
                rootFeed, maker.getDepth(TestExchange.MARKET_ID, 1).sequence());
        ExchangeClient lostReader = connectClient(createOptions(lostId).withSlot(1));
        Waits.waitUntil(
                "cancel-on-disconnect has fired, and the grace period after the logout has passed",
                TIMEOUT,
                () -> lostReader.getOpenOrders(MARKET_ID).isEmpty()
                        && maker.getStatistics().timeMs() > logoutTimeMs + DISCONNECT_GRACE_MS);
        if (!hasDisconnected.get()) {
            assertThat(connectClient(createOptions(orderlyId).withSlot(1)).getOpenOrders(MARKET_ID))
                    .as("the orders after a confirmed logout")
                    .extracting(OrderState::orderId)
                    .contains(keptOrderId);
        }
        lost.close();
    }

    /** Opens the market's trades and the stop trader's user data on one WebSocket of the relayed gateway. */
    private WebClient.Stream openStreams() throws InterruptedException {
        String listenKey = DeploymentClients.deriveApiKey(deployment, stopTraderId)
                .computeListenKey(ExchangeHistory.loadHistory(deployment).historyId());
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            WebClient.Stream socket = web.openStream();
            socket.sendCall(1, "SUBSCRIBE", List.of(SYMBOL.toLowerCase(Locale.ROOT) + "@trade", listenKey));
            JsonNode reply = socket.takeReply();
            if (reply.has("result")) {
                return socket;
            }
            assertThat(System.nanoTime() - deadlineNs).as("%s", reply).isNegative();
        }
    }

    /** A stream delivers every event once, or its connection is closed. */
    private static void checkStreams(WebClient.Stream socket, List<AccountEvent.Fill> fills) {
        Waits.waitUntil(
                "the WebSocket has both trades and the stop's fill, or is closed",
                TIMEOUT,
                () -> socket.closeReason.isDone()
                        || (listTradeIds(socket, "/t").contains(fills.getFirst().tradeId())
                                && listTradeIds(socket, "/t")
                                        .contains(fills.getLast().tradeId())
                                && !listTradeIds(socket, "/o/t").isEmpty()));
        List<Long> tradeIds = fills.stream().map(AccountEvent.Fill::tradeId).toList();
        // The stream of trades may start before those that prepared the crash.
        assertThat(listTradeIds(socket, "/t"))
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(id -> id <= Collections.max(tradeIds));
        assertThat(listTradeIds(socket, "/o/t")).doesNotHaveDuplicates().isSubsetOf(tradeIds.getFirst());
    }

    private static List<Long> listTradeIds(WebClient.Stream socket, String pointer) {
        return socket.listMessages().stream()
                .map(message -> message.at(pointer).asLong(0))
                .filter(tradeId -> tradeId != 0)
                .toList();
    }

    private void waitForFunding() {
        long timeMs = maker.getStatistics().timeMs();
        Waits.waitUntil("funding is paid during the fault", TIMEOUT, () -> {
            // Only a report takes a premium sample.
            PriceCrash.reportIndex(oracle, PriceCrash.CRASH_TICKS);
            return listFundingPayments().anyMatch(payment -> payment.timeMs() > timeMs);
        });
    }

    private Stream<AccountEvent.BalanceChange> listFundingPayments() {
        return holderAccount.readEvents(AccountEvent.BalanceChange.class).stream()
                .filter(change -> change.reason() == BalanceReason.FUNDING);
    }

    /** Each interval has at most one rate, and the holder has paid each rate exactly once. */
    private void checkFundingPayments() {
        setFundingInterval(0);
        List<FundingRate> rates = new HistoryClient(maker)
                .readRows(HistoryQuery.FUNDING_RATES.withMarket(MARKET_ID))
                .toList();
        assertThat(rates.stream().map(rate -> rate.timeMs() / FUNDING_INTERVAL_MS))
                .doesNotHaveDuplicates();
        long expectedPayment = rates.stream()
                        .mapToLong(rate -> HOLDER_LOTS * CASH_PER_TICK_LOT * rate.indexPriceTicks() * rate.ratePpb())
                        .sum()
                / 1_000_000_000;
        Waits.waitUntil(
                "the holder has paid expectedPayment=" + expectedPayment,
                TIMEOUT,
                () -> listFundingPayments()
                                .mapToLong(payment -> -payment.amount())
                                .sum()
                        == expectedPayment);
    }

    private void setFundingInterval(long intervalMs) {
        administer(new AdminCommands().setMarket(TestExchange.createMarket(MARKET_ID, SYMBOL, intervalMs)));
    }

    private void upgradeWithoutAFollower() {
        assertThat(maker.getStatistics().rulesVersion()).isEqualTo(RulesVersion.CURRENT - 1);
        cluster.killNode(exchange.listFollowers(cluster.waitForLeader()).getFirst());
        new UpgradeRun(cluster, TIMEOUT.multipliedBy(2), System.out::println)
                .upgradeOperators(3, JavaLauncher.forThisBuild());
        new RulesRaise(cluster).raiseRules(RulesVersion.CURRENT, Set.of());
        assertThat(maker.getStatistics().rulesVersion()).isEqualTo(RulesVersion.CURRENT);
    }

    private void restoreFromLeader() throws IOException {
        closeClients();
        Node leader = cluster.waitForLeader();
        exchange.listFollowers(leader).forEach(processes::wipeDisk);
        cluster.killNode(leader);
        Node.listGateways(deployment).forEach(cluster::killNode);
        CommandRun.runCommand(deployment.directory(), "restore", leader.getName(), "--accept-loss")
                .expectSuccess();
        exchange.waitUntilRecovered();
        connectClients();
    }

    private void connectClients() throws IOException {
        oracle = connectClient(createOptions(ORACLE_ID));
        maker = connectClient(createOptions(makerId));
        stopTrader = connectClient(createOptions(stopTraderId));
        stopAccount =
                new AccountRecorder(connectClient(createOptions(stopTraderId).withSlot(1)));
        holderAccount = new AccountRecorder(connectClient(createOptions(holderId)));
        rootFeed = recordFeed(ROOT_GATEWAY_INDEX);
        relayedFeed = recordFeed(RELAYED_GATEWAY_INDEX);
        load = new RecordingTrader(connectClient(createOptions(createTrader(AMPLE_DEPOSIT))));
        clients.add(load);
        web = new WebClient(deployment, DeploymentPlan.LOOPBACK, RELAYED_GATEWAY_INDEX);
        clients.add(web);
    }

    private MarketRecorder recordFeed(int gatewayIndex) {
        var recorder = new MarketRecorder();
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, gatewayIndex).subList(0, 1),
                DeploymentClients.deriveApiKey(deployment, Limits.OBSERVER_KEY_ID));
        connectClient(options, recorder).subscribe(FeedKind.MARKET, TestExchange.MARKET_ID);
        return recorder;
    }

    /** Returns the id of a new account and of its key, once the deposit is credited. */
    private int createTrader(long depositAmount) {
        int accountId = nextAccountId++;
        administer(new AdminCommands()
                .setAccount(accountId, 1_000_000, 0)
                .issueKey(accountId, accountId, Set.of(Scope.READ, Scope.TRADE)));
        HttpRegistry.createClient(deployment)
                .fundAccounts(
                        FundingRequest.createFaucetRequest(accountId, List.of(new Grant(accountId, 0, depositAmount))));
        try (ExchangeClient client = connectClient(createOptions(accountId))) {
            Waits.waitUntil(
                    "the deposit is credited",
                    TIMEOUT,
                    () -> client.getAccount().cash() > 0);
        }
        return accountId;
    }

    private void administer(AdminCommands commands) {
        try (ExchangeClient administrator = connectClient(createOptions(Limits.ADMIN_KEY_ID))) {
            assertThat(administrator
                            .administer(commands, DeploymentClients.createAdminSigner(deployment))
                            .isOk())
                    .isTrue();
        }
    }

    private SessionOptions createOptions(int keyId) {
        return SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, keyId), DeploymentClients.deriveApiKey(deployment, keyId));
    }

    private ExchangeClient connectClient(SessionOptions options) {
        return connectClient(options, new SessionListener() {});
    }

    /** Returns a client whose calls outlast a fault, and which {@link #closeClients} closes. */
    private ExchangeClient connectClient(SessionOptions options, SessionListener listener) {
        var client = ExchangeClient.connect(options, deployment.getAuthorityCertificateFile(), listener, TIMEOUT);
        clients.add(client);
        return client.enableResubmission();
    }

    private void closeClients() {
        CloseHelper.closeAll(clients.reversed());
        clients.clear();
    }
}
