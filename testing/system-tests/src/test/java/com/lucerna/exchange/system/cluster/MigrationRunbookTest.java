package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The runbook that moves the balances of a compromised exchange to a new one. */
final class MigrationRunbookTest extends RunbookFixture {
    private static final String SECTION = "Moving to a new exchange";

    @Test
    void traderKeepsTheValueOfAPositionAndOfAnUnclaimedWithdrawal() throws Exception {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        long withdrawnUnits = 7_000_000;
        long expectedUnits;
        try (ExchangeClient buyer = exchange.start().connectNewTrader();
                ExchangeClient seller = exchange.connectNewTrader()) {
            seller.placeOrder(createOrder(Side.SELL));
            buyer.placeOrder(createOrder(Side.BUY));
            assertThat(buyer.getAccount().positions()).singleElement().matches(position -> position.lots() == 1);
            expectedUnits = buyer.getAccount().equity();
            assertThat(buyer.withdraw(withdrawnUnits).code()).isEqualTo(ResultCode.OK);

            runbooks.setVariable("ACCOUNT", buyer.getAccount().accountId())
                    .setVariable("SETTLEMENTS", formatSettlements(buyer, PRICE_TICKS))
                    .runBlock(SECTION, 0);
            Waits.waitUntil(
                    "the market is delisted",
                    TIMEOUT,
                    () -> buyer.getMarkets().getFirst().mode() == MarketMode.DELISTED);
        }
        String export = runbooks.runBlock(SECTION, 1);
        BigDecimal amount = readAmount(export, "CLOSING,,,,")
                .add(readAmount(export, "wallet_balance="))
                .add(readAmount(export, "WITHDRAWAL,,,").abs())
                .subtract(readAmount(export, "paid_total="));
        exchange.close();

        try (var successor = new TestExchange(directory.resolve("successor"), 60_000)) {
            successor.getCluster().start();
            int accountId = 2;
            assertThat(runbooks.setVariable("NEW_DIR", successor.getDeployment().directory())
                            .setVariable("NEW_ACCOUNT", accountId)
                            .setVariable("AMOUNT", amount.toPlainString())
                            .runBlock(SECTION, 2))
                    .contains("account=" + accountId);
            try (ExchangeClient trader = successor.connectClient(accountId)) {
                Waits.waitUntil(
                        "the deposit is credited",
                        TIMEOUT,
                        () -> trader.getAccount().cash() > 0);
                assertThat(trader.getAccount().cash()).isEqualTo(expectedUnits);
            }
        }
    }

    @Test
    void hedgedTraderIsNotLiquidatedBetweenTwoSettlements() throws Exception {
        int otherMarketId = 2;
        int oracleId = 10;
        exchange.start()
                .administer(new AdminCommands().setMarket(TestExchange.createMarket(otherMarketId, "OTHER-USD", 0)));
        try (ExchangeClient oracle = exchange.connectClient(oracleId);
                ExchangeClient hedged = exchange.connectNewTrader();
                ExchangeClient maker = exchange.connectNewTrader()) {
            oracle.execute(new Commands().reportPrices(new int[] {otherMarketId}, new long[] {PRICE_TICKS}));
            assertThat(hedged.withdraw(hedged.getAccount().cash() - 220_000_000).code())
                    .isEqualTo(ResultCode.OK);
            maker.placeOrder(new OrderRequest().setLimit(MARKET_ID, Side.SELL, PRICE_TICKS, 1_000));
            maker.placeOrder(new OrderRequest().setLimit(otherMarketId, Side.BUY, PRICE_TICKS, 1_000));
            hedged.placeOrder(new OrderRequest().setMarket(MARKET_ID, Side.BUY, 1_000));
            hedged.placeOrder(new OrderRequest().setMarket(otherMarketId, Side.SELL, 1_000));
            AccountState account = hedged.getAccount();
            assertThat(account.positions())
                    .extracting(AccountState.Position::lots)
                    .containsExactlyInAnyOrder(1_000L, -1_000L);

            long makerCash = maker.getAccount().cash();
            runbooks.setVariable("SETTLEMENTS", formatSettlements(hedged, PRICE_TICKS * 6 / 10))
                    .runBlock(SECTION, 0);
            Waits.waitUntil(
                    "both markets are delisted",
                    TIMEOUT,
                    () -> hedged.getMarkets().stream().allMatch(market -> market.mode() == MarketMode.DELISTED));
            assertThat(hedged.getAccount().cash()).isEqualTo(account.cash());
            assertThat(maker.getAccount().cash()).isEqualTo(makerCash);
        }
    }

    private static String formatSettlements(ExchangeClient client, long priceTicks) {
        return client.getMarkets().stream()
                .map(MarketState::parameters)
                .map(market ->
                        market.symbol() + " " + market.toPrice(priceTicks).toPlainString())
                .collect(Collectors.joining(" "));
    }

    private static BigDecimal readAmount(String output, String prefix) {
        return Pattern.compile(prefix + "\"?(-?[0-9.]+)")
                .matcher(output)
                .results()
                .map(result -> new BigDecimal(result.group(1)))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no " + prefix + " in " + output));
    }
}
