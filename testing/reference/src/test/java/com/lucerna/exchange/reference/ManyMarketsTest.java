package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts that use more markets than rules version 4 has. The reference engine throws on an overflow. */
final class ManyMarketsTest {
    private static final int BUYER = Limits.MAX_ACCOUNT_ID;
    private static final int SELLER = (1 << 25) + 2;
    private static final long MAX_LOTS = 1 << 23;
    private static final long MAX_TICKS = 1 << 30;

    @Test
    void positionsStopAtTheNotionalLimitAndTheirSumsFitAtTheHighestPrices() {
        try (var driver = createExchange(new ComparingExecutor(7), listIds(258))) {
            placeOrder(driver, BUYER, 258, Side.BUY, 1);
            placeOrders(driver, SELLER, listIds(256), Side.SELL, MAX_LOTS);
            placeOrders(driver, BUYER, listIds(256), Side.BUY, MAX_LOTS);
            driver.createTrader(2, 1L << 40);
            placeOrder(driver, 2, 257, Side.SELL, 1);
            assertThat(placeOrder(driver, BUYER, 257, Side.BUY, 1).filledLots())
                    .as("as taker")
                    .isZero();

            assertThat(placeOrder(driver, 2, 258, Side.SELL, 1).filledLots())
                    .as("as maker")
                    .isZero();

            placeOrder(driver, 2, 1, Side.BUY, 1);
            assertThat(placeOrder(driver, BUYER, 1, Side.SELL, 1).filledLots()).isEqualTo(1);
            assertThat(placeOrder(driver, BUYER, 257, Side.BUY, 1).filledLots()).isEqualTo(1);

            reportPrices(driver, listIds(258), MAX_TICKS);
            assertThat(driver.queryAccount(BUYER).equity()).isGreaterThan(1L << 60);
            driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.HALTED));
            driver.drainPendingWork();
            assertThat(driver.queryExchange().bankruptcyCount()).isPositive();
        }
    }

    @Test
    void initialMarginOfOrdersInAllMarketsSaturates() {
        List<Integer> marketIds = listIds(Limits.MAX_MARKET_ID);
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        try (var driver = createExchange(executor, marketIds)) {
            placeOrders(driver, BUYER, marketIds, Side.BUY, MAX_LOTS - 1);
            reportPrices(driver, marketIds, MAX_TICKS);
            executor.restoreFromSnapshot();

            assertThat(driver.queryAccount(BUYER).initialMargin()).isEqualTo(1L << 62);
            assertThat(driver.queryAccount(BUYER).withdrawable()).isZero();
            assertThat(driver.queryAccount(BUYER).positions().count()).isEqualTo(marketIds.size());
            assertThat(placeOrder(driver, BUYER, 1, Side.BUY, 1).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
            assertThat(driver.sendCommand(BUYER, Commands.encodeMassCancel(0, SideFilter.BOTH))
                            .value())
                    .isEqualTo(marketIds.size());
            assertThat(driver.queryAccount(BUYER).initialMargin()).isZero();
            assertThat(executor.answerQuery(0, Queries.encodeMarkets(0)).getLength())
                    .isLessThanOrEqualTo(Engine.MAX_REPLY_LENGTH);
            assertThatThrownBy(() -> driver.administerExchange(encodeMarket(Limits.MAX_MARKET_ID + 1)))
                    .hasMessageContaining("INVALID_PARAMETER");
            assertThatThrownBy(() -> executor.setRulesVersion(RulesVersion.V4))
                    .hasMessageContaining("exceed the limits");
        }
    }

    /** The market ids collide in an account's directory, which grows and shrinks. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void randomTradingInScatteredMarketsMatchesTheReference(long seed) {
        var draws = new Draws(seed);
        List<Integer> marketIds = IntStream.rangeClosed(1, 32)
                .map(index -> 64 * index - draws.pickOne(0, 0, 1, 33))
                .boxed()
                .toList();
        var executor = new ComparingExecutor(37);
        try (var driver = createExchange(executor, marketIds)) {
            for (int index = 0; index < 1_500; index++) {
                int accountId = draws.pickOne(BUYER, SELLER);
                int marketId = draws.pickElement(marketIds);
                switch (draws.drawInt(0, 30)) {
                    case 0 -> driver.sendCommand(accountId, Commands.encodeMassCancel(0, SideFilter.BOTH));
                    case 1, 2 ->
                        driver.sendCommand(accountId, Commands.encodeDeadManSwitch(draws.pickOne(0, marketId), 500));
                    case 3 -> driver.advanceTime(500);
                    case 4 -> driver.queryAccount(accountId);
                    case 5 -> executor.answerQuery(accountId, Queries.encodeOrders(0, 0, new byte[0]));
                    default -> placeOrder(driver, accountId, marketId, draws.pickOne(Side.BUY, Side.SELL), 1);
                }
            }
            assertThat(driver.queryExchange().fillCount()).isGreaterThan(50);
            executor.compareFrozenState();
        }
    }

    private static List<Integer> listIds(int count) {
        return IntStream.rangeClosed(1, count).boxed().toList();
    }

    private static ExchangeDriver createExchange(BatchExecutor executor, List<Integer> marketIds) {
        var driver = new ExchangeDriver(executor);
        driver.createTraders(List.of(SELLER, BUYER), 1L << 40);
        marketIds.stream()
                .map(ManyMarketsTest::encodeMarket)
                .gather(Gatherers.windowFixed(100))
                .forEach(commands -> driver.administerExchange(commands.toArray(EncodedMessage[]::new)));
        reportPrices(driver, marketIds, 1);
        return driver;
    }

    /** The largest position has a notional of 2^53 at the highest price, and needs that much margin. */
    private static EncodedMessage encodeMarket(int marketId) {
        var market = new MarketParameters(marketId);
        market.tickSizeNanos = 1_000;
        market.maxOrderLots = MAX_LOTS;
        market.maxPositionLots = MAX_LOTS;
        market.tiers = IntStream.range(0, 8)
                .mapToObj(index -> new MarketParameters.Tier(index, 1_000_000))
                .toList();
        return market.encodeCommand();
    }

    private static void reportPrices(ExchangeDriver driver, List<Integer> marketIds, long priceTicks) {
        Map<Integer, Long> prices = new TreeMap<>();
        marketIds.forEach(marketId -> prices.put(marketId, priceTicks));
        assertThat(driver.sendCommand(BUYER, Commands.encodePriceReport(prices)).code())
                .isEqualTo(ResultCode.OK);
    }

    private static ResultDecoder placeOrder(ExchangeDriver driver, int accountId, int marketId, Side side, long lots) {
        return driver.sendCommand(accountId, new OrderRequest(marketId, side, lots, 1).encodeCommand());
    }

    private static void placeOrders(
            ExchangeDriver driver, int accountId, List<Integer> marketIds, Side side, long lots) {
        marketIds.stream()
                .map(marketId -> new OrderRequest(marketId, side, lots, 1).encodeCommand())
                .gather(Gatherers.windowFixed(Limits.MAX_COMMANDS_PER_FRAME))
                .forEach(commands -> driver.executeInputs(driver.encodeNextRequests(accountId, commands)));
    }
}
