package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.Limits;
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

/** All markets and the highest account and key ids, on real processes. */
final class LargeIdsTest {
    private static final int ACCOUNT_ID = Limits.MAX_ACCOUNT_ID;
    private static final int MARKET_ID = Limits.MAX_MARKET_ID;

    @TempDir
    Path directory;

    @Test
    void highestIdsTradeRestartAndWithdraw() throws IOException {
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            listAllMarkets(trading.exchange);

            trading.exchange.administer(new AdminCommands()
                    .setAccount(ACCOUNT_ID, 0, 0)
                    .issueKey(ACCOUNT_ID, ACCOUNT_ID, Set.of(Scope.READ, Scope.TRADE, Scope.WITHDRAW, Scope.ORACLE)));
            trading.registry.fundAccounts(
                    FundingRequest.createFaucetRequest(ACCOUNT_ID, List.of(new Grant(ACCOUNT_ID, 0, 100_000_000))));
            try (ExchangeClient client = trading.exchange.connectClient(ACCOUNT_ID)) {
                Waits.waitUntil(
                        "the deposit is credited",
                        TestExchange.TIMEOUT,
                        () -> client.getAccount().cash() > 0);
                int[] marketIds = IntStream.rangeClosed(1, MARKET_ID).toArray();
                long[] prices = IntStream.of(marketIds)
                        .mapToLong(_ -> TestExchange.PRICE_TICKS)
                        .toArray();
                assertThat(client.execute(new Commands().reportPrices(marketIds, prices))
                                .value())
                        .isEqualTo(MARKET_ID);
                tradeOneLot(trading, client, 1);
            }
            trading.tradeUntilRegistered();

            trading.cluster.listOperators().forEach(trading.cluster::killNode);
            trading.exchange.waitUntilRecovered();
            try (ExchangeClient client = trading.exchange.connectClient(ACCOUNT_ID)) {
                assertThat(client.getMarkets()).hasSize(MARKET_ID);
                tradeOneLot(trading, client, 2);
                // A restart of 5 s or more is an outage, after which a withdrawal needs a new price.
                var report = new Commands().reportPrices(new int[] {MARKET_ID}, new long[] {TestExchange.PRICE_TICKS});
                assertThat(client.execute(report).value()).isEqualTo(1);
            }
            assertThat(trading.runCommand("markets").expectSuccess()).contains("M" + MARKET_ID);
            trading.runCommand("withdraw", "--key", ACCOUNT_ID, "30").expectSuccess();
            trading.tradeUntilRegistered();
            assertThat(trading.runCommand("claim", "--account", ACCOUNT_ID).expectSuccess())
                    .contains("paid=30.000000");
        }
    }

    private static void listAllMarkets(TestExchange exchange) {
        var commands = new AdminCommands();
        for (int marketId = 2; marketId <= MARKET_ID; marketId++) {
            commands.setMarket(TestExchange.createMarket(marketId, "M" + marketId, 0));
            if (commands.isFull() || marketId == MARKET_ID) {
                exchange.administer(commands);
                commands = new AdminCommands();
            }
        }
    }

    private static void tradeOneLot(TradingExchange trading, ExchangeClient buyer, long expectedLots) {
        TradingExchange.placeOrder(
                buyer, new OrderRequest().setLimit(MARKET_ID, Side.BUY, TestExchange.PRICE_TICKS, 1));
        TradingExchange.placeOrder(
                trading.seller.enableResubmission(),
                new OrderRequest().setLimit(MARKET_ID, Side.SELL, TestExchange.PRICE_TICKS, 1));
        assertThat(buyer.getAccount().positions()).singleElement().satisfies(position -> {
            assertThat(position.marketId()).isEqualTo(MARKET_ID);
            assertThat(position.lots()).isEqualTo(expectedLots);
        });
    }
}
