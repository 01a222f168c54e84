package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Price gaps with many leveraged accounts, on the production engine. The system property {@code accountCount} selects more. */
final class PriceGapTest {
    private static final int ACCOUNT_COUNT = Integer.getInteger("accountCount", 6_000);
    private static final int MARKET_COUNT = 4;
    private static final int ORACLE_ID = 2;
    private static final int FIRST_TRADER_ID = 3;

    private final Draws draws = new Draws(29);

    @AutoClose
    private final ExchangeDriver driver =
            new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER));

    @Test
    void noAccountStaysBelowItsMaintenanceMarginWhilePricesKeepMoving() {
        openPositions();
        long[] pricesTicks = {10_000, 10_000, 10_000, 10_000};
        for (int gapPercent : new int[] {-20, 35, -50}) {
            long liquidationCount = driver.queryExchange().liquidationCount();
            for (int index = 0; index < MARKET_COUNT; index++) {
                pricesTicks[index] = pricesTicks[index] * (100 + (index == 0 ? -gapPercent : gapPercent)) / 100;
                reportPrice(index + 1, pricesTicks[index]);
            }
            // Each report requests another scan, so the engine is never idle.
            for (int batchCount = 0; batchCount < ACCOUNT_COUNT / 10; batchCount++) {
                int index = batchCount % MARKET_COUNT;
                reportPrice(index + 1, pricesTicks[index] + batchCount / MARKET_COUNT % 2);
                driver.takeOutputs();
            }
            assertThat(driver.queryExchange().liquidationCount()).isGreaterThan(liquidationCount);
            assertThat(IntStream.range(FIRST_TRADER_ID, FIRST_TRADER_ID + ACCOUNT_COUNT)
                            .filter(this::isBelowMargin))
                    .as("accounts below their margin after gapPercent=%d", gapPercent)
                    .isEmpty();
        }
    }

    /** At 87.10 a net long of 58 lots is 0.79 under its margin, and three ticks restore that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void breachedAccountKeepsItsPositionsOnlyIfThePriceRestoresItsMargin(int recoveryTicks) {
        openPositions();
        reportAllPrices(8_710);
        Set<Integer> breachedIds = findBreachedIds();
        reportAllPrices(8_710 + recoveryTicks);
        Set<Integer> remainingIds = findBreachedIds();
        driver.drainPendingWork();
        Set<Integer> tradedIds = Output.selectMessages(driver.takeOutputs(), FillEventDecoder.class).stream()
                .map(FillEventDecoder::accountId)
                .collect(Collectors.toSet());

        assertThat(findBreachedIds()).isEmpty();
        assertThat(remainingIds).isNotEmpty().isSubsetOf(tradedIds);
        assertThat(tradedIds.containsAll(breachedIds))
                .as("every breached account has traded")
                .isEqualTo(recoveryTicks == 0);
    }

    private Set<Integer> findBreachedIds() {
        return IntStream.range(FIRST_TRADER_ID, FIRST_TRADER_ID + ACCOUNT_COUNT)
                .mapToObj(driver::queryAccount)
                .filter(account -> account.equity() < account.maintenanceMargin())
                .map(AccountReplyDecoder::accountId)
                .collect(Collectors.toSet());
    }

    private void reportAllPrices(long priceTicks) {
        driver.sendCommand(
                ORACLE_ID,
                Commands.encodePriceReport(IntStream.rangeClosed(1, MARKET_COUNT)
                        .boxed()
                        .collect(Collectors.toMap(marketId -> marketId, _ -> priceTicks))));
    }

    /** A move of one tick can take an account just below its margin, until the next scan. */
    private boolean isBelowMargin(int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        return account.equity() < account.maintenanceMargin() * 99 / 100;
    }

    /** Gives each pair of accounts opposite positions in two markets, at a leverage of up to 10, and some resting orders. */
    private void openPositions() {
        driver.createTrader(ORACLE_ID, 0);
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            driver.administerExchange(new MarketParameters(marketId).encodeCommand());
            reportPrice(marketId, 10_000);
        }
        IntStream.range(FIRST_TRADER_ID, FIRST_TRADER_ID + ACCOUNT_COUNT)
                .boxed()
                .gather(Gatherers.windowFixed(1_000))
                .forEach(accountIds -> {
                    driver.createTraders(accountIds, ScenarioSupport.convertToCash(1_000));
                    List<EncodedMessage> inputs = new ArrayList<>();
                    for (int index = 0; index < 2 * accountIds.size(); index += 2) {
                        int marketId = draws.drawInt(1, MARKET_COUNT);
                        int lots = draws.drawInt(1, 49);
                        int buyerId = accountIds.get(index % accountIds.size());
                        inputs.add(encodeOrder(buyerId + 1, marketId, Side.SELL, lots, 10_000));
                        inputs.add(encodeOrder(buyerId, marketId, Side.BUY, lots, 10_000));
                        inputs.add(encodeOrder(buyerId + 1, marketId, Side.BUY, 1, draws.drawInt(5_000, 9_999)));
                    }
                    driver.executeInputs(inputs.toArray(EncodedMessage[]::new));
                    driver.takeOutputs();
                });
    }

    private EncodedMessage encodeOrder(int accountId, int marketId, Side side, long lots, long priceTicks) {
        return driver.encodeNextRequests(
                accountId, List.of(new OrderRequest(marketId, side, lots, priceTicks).encodeCommand()));
    }

    private void reportPrice(int marketId, long priceTicks) {
        driver.sendCommand(ORACLE_ID, Commands.encodePriceReport(Map.of(marketId, priceTicks)));
    }
}
