package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A has 2,000, and a gap in market 1 bankrupts it. The other traders have ample cash. */
final class HaircutOrderScenarioTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;
    private static final int E = 6;

    @BeforeEach
    void createTradersAndMarkets() {
        for (int marketId = 2; marketId <= 3; marketId++) {
            driver.administerExchange(new MarketParameters(marketId).encodeCommand());
            reportPrice(marketId, 100);
        }
        createTrader(A, 2_000);
        createAmpleTraders(B, C, D, E);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void gapCutsNoGainInAnotherMarketWhileItsOwnWinnersCanPay(int fundCash) {
        driver.depositCash(FUND, convertToCash(fundCash));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, D, 100, 100);
        movePrices(Map.of(1, 6_100L, 2, 11_000L));

        checkProfits(/* profitOfB= */ 2_000 + fundCash / 2.0, /* profitOfC= */ 1_000);
        assertThat(getCash(FUND)).isEqualTo(convertToCash(fundCash / 2.0));
    }

    @Test
    void gainsThatAreRealizedBeforeTheScanKeepTheirMarkets() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, D, 100, 100);
        movePrices(
                Map.of(1, 6_000L, 2, 11_000L),
                encodeOrder(E, 1, Side.SELL, 100, 60),
                encodeOrder(B, 1, Side.BUY, 100, 60),
                encodeOrder(E, 2, Side.BUY, 100, 111),
                encodeOrder(C, 2, Side.SELL, 100, 111));

        checkProfits(/* profitOfB= */ 2_000, /* profitOfC= */ 1_100);
    }

    @Test
    void winnersShareByTheirGainsInTheGapsMarket() {
        executeTrade(1, A, B, 50, 100);
        executeTrade(1, A, C, 50, 100);
        executeTrade(2, C, D, 500, 100);
        movePrices(Map.of(1, 6_000L, 2, 11_000L));

        checkProfits(/* profitOfB= */ 1_000, /* profitOfC= */ 6_000);
    }

    /** B loses in market 2 what it gains in the gap, and the deficit is 2,000. */
    @ParameterizedTest
    @CsvSource({"3000, 1000, 4000", "2000, 0, 4000", "1500, 0, 3500"})
    void gapCutsNoGainInAnotherMarketWhileTheFundCanPay(int fundCash, int remainingCash, int profitOfC) {
        driver.depositCash(FUND, convertToCash(fundCash));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, B, C, 100, 100);
        movePrices(Map.of(1, 6_000L, 2, 6_000L));

        checkProfits(/* profitOfB= */ 0, profitOfC);
        assertThat(getCash(FUND)).isEqualTo(convertToCash(remainingCash));
    }

    @Test
    void gainThatIsPassedOnInAnotherMarketIsCutBeforeTheFundExceedsItsCap() {
        driver.depositCash(FUND, convertToCash(2_000));
        executeTrade(1, A, B, 100, 100);
        movePrices(
                Map.of(1, 6_000L), encodeOrder(C, 2, Side.SELL, 1_000, 104), encodeOrder(B, 2, Side.BUY, 1_000, 104));

        checkProfits(/* profitOfB= */ 0, /* profitOfC= */ 3_000);
        assertThat(getCash(FUND)).isEqualTo(convertToCash(1_000));
    }

    /** B and C gain 4,000 each, and the haircut is 1,000. B passes a part of its gain to its accomplice E. */
    @ParameterizedTest
    @CsvSource({"100, false", "101, false", "104, false", "101, true", "104, true"})
    void winnerCannotShiftItsHaircutToAnotherWinnerByATrade(int price, boolean isIsolated) {
        driver.depositCash(FUND, convertToCash(2_000));
        if (isIsolated) {
            isolateMarket(B, 2, /* leverage= */ 1);
        }
        executeTrade(1, A, B, 100, 100);
        executeTrade(1, D, C, 100, 100);
        movePrices(
                Map.of(1, 6_000L),
                encodeOrder(E, 2, Side.SELL, 1_000, price),
                encodeOrder(B, 2, Side.BUY, 1_000, price));

        assertThat(getProfit(C)).as("profit of the other winner").isEqualTo(convertToCash(3_500));
        assertThat(getProfit(B) + getProfit(E)).isEqualTo(convertToCash(3_500));
    }

    /** Rules version 5 keeps the excess of market 1 for the whole window. */
    @Test
    void winnersOfAGapsMarketFromBeforeAnUpgradePayNothingForALaterGap() {
        executor.setRulesVersion(RulesVersion.V5);
        executeTrade(1, A, B, 100, 100);
        movePrices(Map.of(1, 6_000L));
        driver.depositCash(A, convertToCash(2_000));
        executeTrade(1, C, D, 100, 60);
        executeTrade(2, A, B, 100, 100);
        driver.drainPendingWork();
        executor.setRulesVersion(RulesVersion.CURRENT);
        movePrices(Map.of(1, 7_000L, 2, 6_000L));

        checkProfits(/* profitOfB= */ 4_000, /* profitOfC= */ 1_000);
    }

    @Test
    void winnersOfAnEarlierGapsMarketPayNothingForALaterGap() {
        executeTrade(1, A, B, 100, 100);
        movePrices(Map.of(1, 6_000L));
        driver.depositCash(A, convertToCash(2_000));
        executeTrade(1, C, D, 100, 60);
        executeTrade(2, A, B, 100, 100);
        movePrices(Map.of(1, 7_000L, 2, 6_000L));

        checkProfits(/* profitOfB= */ 4_000, /* profitOfC= */ 1_000);
    }

    /** B has no cross position. It gains 3,000 in the gap, and loses 2,000 in two other markets. C gains 1,000. */
    @Test
    void haircutTakesTheNetGainOfSeveralIsolatedPositions() {
        driver.depositCash(A, convertToCash(1_000));
        for (int marketId = 1; marketId <= 3; marketId++) {
            isolateMarket(B, marketId, /* leverage= */ 1);
        }
        executeTrade(1, A, B, 75, 100);
        executeTrade(1, A, C, 25, 100);
        executeTrade(2, B, D, 25, 100);
        executeTrade(3, B, D, 25, 100);
        movePrices(Map.of(1, 6_000L, 2, 6_000L, 3, 6_000L));

        checkProfits(/* profitOfB= */ 500, /* profitOfC= */ 500);
    }

    /** B gains 4,000 in its cross margin, and loses as much in an isolated position that can bear only a part. */
    @Test
    void deficitOfAnIsolatedPositionOffsetsNoGain() {
        isolateMarket(B, 1, /* leverage= */ 5);
        executeTrade(1, B, C, 100, 100);
        executeTrade(2, C, B, 100, 100);
        movePrices(Map.of(1, 6_000L, 2, 6_000L));

        assertThat(Stream.of(B, C).map(this::getProfit)).containsOnly(0L);
    }

    /** A and B have one owner, whose profit is bounded by the cap and C's gain, whatever its size. */
    @ParameterizedTest
    @ValueSource(ints = {200, 2_000, 20_000})
    void ownerOfBothSidesGainsAtMostTheCapAndTheOtherWinnersGains(int lots) {
        driver.depositCash(FUND, convertToCash(2_000));
        driver.depositCash(A, convertToCash(10.0 * lots - 2_000));
        executeTrade(1, A, B, lots, 100);
        executeTrade(1, D, C, 10, 100);
        executeTrade(2, E, D, 1_000, 100);
        movePrices(Map.of(1, 5_000L, 2, 11_000L));

        assertThat(getProfit(B) - convertToCash(10.0 * lots)).isBetween(convertToCash(1_000), convertToCash(1_500));
        assertThat(getCash(FUND)).isEqualTo(convertToCash(1_000));
        assertThat(getProfit(E)).isEqualTo(convertToCash(10_000));
    }

    @Test
    void haircutSurvivesAReturnToRulesVersion5AtAnyBatch() {
        driver.createScannedAccounts(10, 2_100);
        for (int batchCount = 0; batchCount < 8; batchCount++) {
            executeTrade(1, A, B, 100, 100);
            reportPrice(1, 60);
            for (int count = 0; count < batchCount; count++) {
                driver.executeInputs();
            }
            executor.setRulesVersion(RulesVersion.V5);
            driver.executeInputs();
            executor.setRulesVersion(RulesVersion.CURRENT);
            driver.drainPendingWork();

            assertThat(getCash(A)).isZero();
            assertThat(getProfit(B)).isEqualTo(convertToCash(2_000 * (batchCount + 1)));
            driver.depositCash(A, convertToCash(2_000));
            movePrices(Map.of(1, 10_000L));
        }
    }

    private void isolateMarket(int accountId, int marketId, int leverage) {
        assertThat(Stream.of(
                                Commands.encodeMarginMode(marketId, MarginMode.ISOLATED),
                                Commands.encodeLeverage(marketId, leverage))
                        .map(command -> driver.sendCommand(accountId, command).code()))
                .containsOnly(ResultCode.OK);
    }

    /** Executes {@code laterInputs} in the batch of the report, so before the risk scan. */
    private void movePrices(Map<Integer, Long> pricesTicks, EncodedMessage... laterInputs) {
        EncodedMessage report = driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(pricesTicks)));
        driver.executeInputs(
                Stream.concat(Stream.of(report), Stream.of(laterInputs)).toArray(EncodedMessage[]::new));
        driver.drainPendingWork();
    }

    private EncodedMessage encodeOrder(int accountId, int marketId, Side side, long lots, double price) {
        return driver.encodeNextRequests(
                accountId, List.of(new OrderRequest(marketId, side, lots, convertToTicks(price)).encodeCommand()));
    }

    private void checkProfits(double profitOfB, double profitOfC) {
        assertThat(Stream.of(B, C).map(this::getProfit))
                .as("profits of B and C")
                .containsExactly(convertToCash(profitOfB), convertToCash(profitOfC));
        assertThat(driver.queryAccount(A).equity()).as("equity of A").isZero();
    }

    private long getProfit(int accountId) {
        return driver.queryAccount(accountId).equity() - convertToCash(AMPLE_CASH);
    }
}
