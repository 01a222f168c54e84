package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ties among identical accounts are where an iteration order that depends on the JVM would split the digests. */
class LiquidationDeterminismTest {
    private static final int FIRST_ACCOUNT_ID = 1000;
    private static final int ACCOUNT_COUNT = 1000;
    private static final int ABSORBED_ACCOUNT_COUNT = 400;
    private static final int ACCOUNTS_PER_COMMAND = 100;
    private static final long POSITION_LOTS = 1000;
    /** Just above the initial margin and the fee of a position of 1,000. */
    private static final long DEPOSIT_AMOUNT = 102_000_000;

    private static final long CRASH_PRICE_TICKS = 90_500;
    private static final int ORACLE_ID = 10;
    private static final List<String> COLLECTORS = List.of("Serial", "Parallel", "G1");

    @Test
    void operatorsOnDifferentJvmsLiquidateTheSameAccounts(@TempDir Path directory) throws IOException {
        try (var trading = new TradingExchange(directory)) {
            trading.cluster.addJvmOptions(node -> node.kind() != Node.Kind.OPERATOR
                    ? List.of()
                    : List.of(
                            "-XX:-UseSerialGC",
                            "-XX:+Use" + COLLECTORS.get(node.id()) + "GC",
                            "-Xms256m",
                            "-Xmx" + (1024 + 300 * node.id()) + "m",
                            "-XX:TieredStopAtLevel=" + (node.id() == 0 ? 1 : 4)));
            trading.startTrading();
            trading.exchange.administer(
                    new AdminCommands().setMaxIndexMove(TestExchange.MARKET_ID, TestExchange.UNLIMITED_INDEX_MOVE_PPM));
            openPositions(trading);
            placeOrder(trading.buyer, Side.BUY, CRASH_PRICE_TICKS, ABSORBED_ACCOUNT_COUNT * POSITION_LOTS);

            Node restored = trading.exchange
                    .listFollowers(trading.cluster.waitForLeader())
                    .getFirst();
            waitUntilAllReproduce(trading);
            trading.cluster.killNode(restored);
            trading.exchange.waitUntilRecovered();
            try (ExchangeClient oracle = trading.exchange.connectClient(ORACLE_ID)) {
                assertThat(oracle.execute(new Commands()
                                        .reportPrices(
                                                new int[] {TestExchange.MARKET_ID}, new long[] {CRASH_PRICE_TICKS}))
                                .isOk())
                        .isTrue();
            }
            Waits.waitUntil(
                    "liquidations have taken the whole bid",
                    TestExchange.TIMEOUT,
                    () -> trading.buyer.getAccount().positions().getFirst().lots()
                            == ABSORBED_ACCOUNT_COUNT * POSITION_LOTS);
            waitUntilAllReproduce(trading);
            assertThat(trading.cluster.listOperators())
                    .allMatch(node -> trading.getReport(node).execution().divergenceCount() == 0);
        }
    }

    private static void openPositions(TradingExchange trading) {
        List<Integer> accountIds = IntStream.range(FIRST_ACCOUNT_ID, FIRST_ACCOUNT_ID + ACCOUNT_COUNT)
                .boxed()
                .toList();
        trading.registry.fundAccounts(FundingRequest.createFaucetRequest(
                -1,
                accountIds.stream().map(id -> new Grant(id, 0, DEPOSIT_AMOUNT)).toList()));
        for (int start = 0; start < ACCOUNT_COUNT; start += ACCOUNTS_PER_COMMAND) {
            var commands = new AdminCommands();
            accountIds
                    .subList(start, start + ACCOUNTS_PER_COMMAND)
                    .forEach(id -> commands.setAccount(id, 1, 0).issueKey(id, id, Set.of(Scope.READ, Scope.TRADE)));
            trading.exchange.administer(commands);
        }
        waitUntilAllReproduce(trading);
        placeOrder(trading.seller, Side.SELL, TestExchange.PRICE_TICKS, ACCOUNT_COUNT * POSITION_LOTS);
        accountIds.parallelStream().forEach(id -> {
            try (ExchangeClient client = trading.exchange.connectClient(id)) {
                placeOrder(client, Side.BUY, TestExchange.PRICE_TICKS, POSITION_LOTS);
            }
        });
    }

    private static void placeOrder(ExchangeClient client, Side side, long priceTicks, long lots) {
        TradingExchange.placeOrder(client, new OrderRequest().setLimit(TestExchange.MARKET_ID, side, priceTicks, lots));
    }

    private static void waitUntilAllReproduce(TradingExchange trading) {
        long currentEpoch = trading.getReport(trading.cluster.waitForLeader()).epoch();
        Waits.waitUntil(
                "every operator has computed a later certified digest",
                TestExchange.TIMEOUT,
                () -> trading.cluster.listOperators().stream()
                        .allMatch(node -> trading.getReport(node).snapshots().reproducedEpoch() > currentEpoch));
    }
}
