package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan skips the accounts that a move cannot breach, and no others. */
final class ScanLevelTest {
    private static final int ORACLE_ID = 2;
    private static final int MAKER_ID = 3;
    private static final int MARKET_COUNT = 3;
    private static final long START_PRICE_TICKS = 10_000;

    @Test
    void smallMoveVisitsNoAccountAtItsInitialMargin() {
        try (var driver = new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER))) {
            for (int traderId : createExchange(driver, 1_000)) {
                executeTrade(driver, traderId, 1, Side.BUY, 100, START_PRICE_TICKS);
            }
            // The band of level 2 is 3/32 of 10%.
            assertThat(reportPrice(driver, 1, START_PRICE_TICKS - 93)).isZero();
            // A routine slice visits 128 accounts with one position.
            assertThat(reportPrice(driver, 1, START_PRICE_TICKS - 94)).isEqualTo(7);
            reportPrice(driver, 1, 9_474);
            assertThat(driver.queryExchange().liquidationCount()).isZero();
            reportPrice(driver, 1, 9_473);
            assertThat(driver.queryExchange().liquidationCount()).isEqualTo(1_000);
        }
    }

    /** The markets move together in small steps and with long trends, so the marks reach both edges of the bands. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noAccountStaysBelowItsMaintenanceMargin(int seed) {
        var random = new Random(seed);
        try (var driver = new ExchangeDriver(new ComparingExecutor(50))) {
            List<Integer> traderIds = createExchange(driver, 12);
            long[] pricesTicks = new long[MARKET_COUNT + 1];
            Arrays.fill(pricesTicks, START_PRICE_TICKS);
            for (int stepIndex = 0; stepIndex < 600; stepIndex++) {
                int marketId = 1 + random.nextInt(MARKET_COUNT);
                int traderId = traderIds.get(random.nextInt(traderIds.size()));
                if (stepIndex % 200 < 60) {
                    Side side = traderId % 2 == 0 ? Side.BUY : Side.SELL;
                    executeTrade(driver, traderId, marketId, side, random.nextInt(1, 35), pricesTicks[marketId]);
                } else if (random.nextInt(20) == 0) {
                    driver.sendCommand(
                            traderId,
                            Commands.encodeWithdraw(
                                    driver.queryAccount(traderId).withdrawable()));
                }
                pricesTicks[marketId] += (stepIndex / 200 % 2 == 0 ? -1 : 1) * random.nextLong(-10, 60);
                reportPrice(driver, marketId, pricesTicks[marketId]);
                AccountReplyDecoder account = driver.queryAccount(traderId);
                assertThat(account.equity()).isGreaterThanOrEqualTo(account.maintenanceMargin());
            }
            assertThat(driver.queryExchange().liquidationCount()).isPositive();
            assertThat(driver.queryExchange().bankruptcyCount()).isZero();
        }
    }

    /** Returns the ids of the traders, each of which has the initial margin of 100 lots. */
    private static List<Integer> createExchange(ExchangeDriver driver, int traderCount) {
        List<Integer> traderIds = IntStream.rangeClosed(MAKER_ID + 1, MAKER_ID + traderCount)
                .boxed()
                .toList();
        driver.createTrader(ORACLE_ID, 0);
        driver.createTrader(MAKER_ID, ScenarioSupport.convertToCash(100_000_000));
        driver.createTraders(traderIds, ScenarioSupport.convertToCash(1_000));
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            driver.administerExchange(new MarketParameters(marketId).encodeCommand());
            reportPrice(driver, marketId, START_PRICE_TICKS);
        }
        return traderIds;
    }

    /** Nothing trades if the trader lacks margin. */
    private static void executeTrade(
            ExchangeDriver driver, int traderId, int marketId, Side side, long lots, long priceTicks) {
        Side makerSide = side == Side.BUY ? Side.SELL : Side.BUY;
        long orderId = driver.sendCommand(
                        MAKER_ID, new OrderRequest(marketId, makerSide, lots, priceTicks).encodeCommand())
                .orderId();
        driver.sendCommand(traderId, new OrderRequest(marketId, side, lots, priceTicks).encodeCommand());
        driver.sendCommand(MAKER_ID, Commands.encodeCancel(orderId, ""));
    }

    /** Returns the number of further batches that the scan takes. */
    private static int reportPrice(ExchangeDriver driver, int marketId, long priceTicks) {
        driver.sendCommand(ORACLE_ID, Commands.encodePriceReport(Map.of(marketId, priceTicks)));
        return driver.drainPendingWork();
    }
}
