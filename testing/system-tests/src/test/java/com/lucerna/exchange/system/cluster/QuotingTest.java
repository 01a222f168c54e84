package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.system.settlement.CommandRun;
import com.lucerna.exchange.transport.Link;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A maker with 20 levels a side in 30 markets and the default rate limit, through a leader's death and an upgrade. */
final class QuotingTest {
    private static final int MARKET_COUNT = 30;
    private static final int LEVEL_COUNT = 20;
    private static final int QUOTE_COUNT = 2 * LEVEL_COUNT * MARKET_COUNT;
    private static final int ORACLE_ID = 100;
    private static final int BOT_KEY_ID = 101;

    /** A lot is worth slightly more than 1, so the 50th fill reaches this limit. */
    private static final int MAX_NOTIONAL = 50;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private TestExchange exchange;
    private LocalCluster cluster;
    private int roundCount;

    @BeforeEach
    void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), 2_000);
        cluster = exchange.getCluster();
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        var commands =
                new AdminCommands().setAccount(ORACLE_ID, 0, 0).issueKey(ORACLE_ID, ORACLE_ID, Set.of(Scope.ORACLE));
        listMarketIds().skip(1).forEach(id -> commands.setMarket(TestExchange.createMarket(id, "M" + id, 0)));
        exchange.start().administer(commands);
        try (ExchangeClient oracle = exchange.connectClient(ORACLE_ID)) {
            oracle.execute(new Commands()
                    .reportPrices(
                            listMarketIds().toArray(),
                            listMarketIds().mapToLong(_ -> PRICE_TICKS).toArray()));
        }
    }

    @AfterEach
    void stopExchange() {
        exchange.close();
    }

    @Test
    void quotesProtectionAndCancelScopesSurviveFailoverAndUpgrade() throws InterruptedException {
        int accountId = createTrader();
        exchange.administer(new AdminCommands().issueKey(BOT_KEY_ID, accountId, Set.of(Scope.READ, Scope.TRADE)));
        try (ExchangeClient desk = connectClient(accountId);
                ExchangeClient taker = connectClient(createTrader());
                ExchangeClient bot = connectClient(BOT_KEY_ID)) {
            var account = new AccountRecorder(desk);
            runCommand(accountId, "quote", "protect", "--window-ms=3600000", "--max-notional=" + MAX_NOTIONAL)
                    .expectSuccess();
            bot.execute(new Commands().setDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
            // These rounds take more tokens than the bucket holds, and a refusal would fail the call.
            for (int round = 0; round < 8; round++) {
                checkRequote(bot.executeBatch(encodeRequote()));
                Thread.sleep(250);
            }
            List.of(desk, taker, bot).forEach(ExchangeClient::enableResubmission);

            // The leader dies before it can answer, so the gateway resends. A second execution would report no change.
            var processes = new ProcessFaults(cluster);
            Node leader = cluster.waitForLeader();
            exchange.listFollowers(leader).forEach(processes::pauseNode);
            List<CompletableFuture<CommandResult>> results = bot.submit(encodeRequote());
            Thread.sleep(50);
            cluster.killNode(leader);
            exchange.listFollowers(leader).forEach(processes::resumeNode);
            exchange.waitUntilRecovered();
            checkRequote(results.stream().map(QuotingTest::waitForFinalResult).toList());
            assertThat(desk.getOpenOrders(0)).hasSize(QUOTE_COUNT);

            new UpgradeRun(cluster, TIMEOUT.multipliedBy(2), System.out::println)
                    .upgradeOperators(3, JavaLauncher.forThisBuild());
            var sweep = new Commands();
            listMarketIds().forEach(id -> sweep.placeOrder(new OrderRequest().setMarket(id, Side.BUY, LEVEL_COUNT)));
            assertThat(taker.executeBatch(sweep).stream()
                            .mapToLong(CommandResult::filledLots)
                            .sum())
                    .isEqualTo(MAX_NOTIONAL);
            assertThat(taker.getDepth(MARKET_COUNT, 1).asks()).isEmpty();
            assertThat(desk.getOpenOrders(0)).isEmpty();

            cluster.killNode(cluster.waitForLeader());
            assertThat(desk.getQuoteGroup(0).isFrozen()).isTrue();
            assertThat(runCommand(accountId, "quote", "set", "M2", "--bids=1@999")
                            .output())
                    .contains("QUOTES_FROZEN");
            runCommand(accountId, "quote", "reset").expectSuccess();
            checkRequote(bot.executeBatch(encodeRequote()));
            checkCancelScopes(desk, accountId);

            assertThat(account.readEvents(AccountEvent.Fill.class)).hasSize(MAX_NOTIONAL);
            assertThat(new HistoryClient(desk)
                            .readRows(HistoryQuery.ORDERS)
                            .filter(order -> order.reason() == OrderReason.QUOTE_PROTECTION))
                    .hasSize(QUOTE_COUNT - MAX_NOTIONAL);
        }
    }

    private void checkCancelScopes(ExchangeClient desk, int accountId) {
        long bidId = desk.placeOrder(new OrderRequest().setLimit(1, Side.BUY, PRICE_TICKS / 2, 1))
                .orderId();
        long stopId = desk.placeOrder(new OrderRequest()
                        .setMarket(1, Side.BUY, 1)
                        .setTrigger(TriggerKind.MARK_AT_OR_ABOVE, 2 * PRICE_TICKS))
                .orderId();
        try (ExchangeClient crashedBot =
                exchange.connectClient(createOptions(BOT_KEY_ID).withCancelOnDisconnect(true))) {
            crashedBot.call(session -> {
                Optional.ofNullable(session.getSession().detachLink()).ifPresent(Link::close);
                return CompletableFuture.completedFuture(true);
            });
            Waits.waitUntil(
                    "cancel-on-disconnect has fired",
                    TIMEOUT,
                    () -> desk.getAccount().openOrderCount() <= 2);
        }
        assertThat(desk.getOpenOrders(0)).extracting(OrderState::orderId).containsExactly(bidId, stopId);
        listMarketIds().forEach(id -> assertThat(desk.getDepth(id, 1).asks()).isEmpty());
        assertThat(runCommand(accountId, "quote", "set", "M2", "--bids=1@999,2@998", "--asks=1@1001")
                        .expectSuccess())
                .contains("changed 3 quotes");
        assertThat(runCommand(accountId, "order", "cancel-all", "--spare-stops").expectSuccess())
                .contains("cancelled 4 orders");
        assertThat(desk.getOpenOrders(0)).extracting(OrderState::orderId).containsExactly(stopId);
    }

    /** Returns the commands of a round in which every quote moves. */
    private Commands encodeRequote() {
        var ladder = new Ladder();
        int firstTicks = 1 + roundCount++ % 2 * LEVEL_COUNT;
        IntStream.range(firstTicks, firstTicks + LEVEL_COUNT)
                .forEach(ticks -> ladder.addBid(PRICE_TICKS - ticks, 1).addAsk(PRICE_TICKS + ticks, 1));
        var commands = new Commands();
        listMarketIds().forEach(id -> commands.replaceQuotes(id, 0, ladder));
        return commands;
    }

    private static void checkRequote(List<CommandResult> results) {
        assertThat(results)
                .hasSize(MARKET_COUNT)
                .allMatch(result -> result.isOk() && result.value() == 2 * LEVEL_COUNT);
    }

    private static CommandResult waitForFinalResult(CompletableFuture<CommandResult> outcome) {
        try {
            return ExchangeClient.awaitResult(outcome);
        } catch (ExchangeException.OutcomeUnknown unknown) {
            return waitForFinalResult(unknown.getFinalOutcome());
        }
    }

    private static IntStream listMarketIds() {
        return IntStream.rangeClosed(1, MARKET_COUNT);
    }

    private int createTrader() {
        try (ExchangeClient client = exchange.connectNewTrader()) {
            return client.getAccount().accountId();
        }
    }

    private SessionOptions createOptions(int keyId) {
        return SessionOptions.createDefault(
                DeploymentClients.listGateways(exchange.getDeployment(), keyId),
                DeploymentClients.deriveApiKey(exchange.getDeployment(), keyId));
    }

    private ExchangeClient connectClient(int keyId) {
        return ExchangeClient.connect(
                createOptions(keyId),
                exchange.getDeployment().getAuthorityCertificateFile(),
                new SessionListener() {},
                TIMEOUT);
    }

    private CommandRun runCommand(int keyId, String... arguments) {
        return CommandRun.runCommand(
                exchange.getDeployment().directory(),
                Stream.concat(Stream.of(arguments), Stream.of("--key=" + keyId)).toArray());
    }
}
