package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The index guard with its default threshold, 5% here. A is long 100 from 100 with 1,500, so it is liquidated below 89.47, and
 * has a stop at 80. B is short and bids for the whole position.
 */
final class IndexGuardScenarioTest extends ScenarioSupport {
    private static final int SECOND_ORACLE = 10;
    private static final int THIRD_ORACLE = 11;
    private static final int FOURTH_ORACLE = 12;
    private static final long POSITION_LOTS = 100;

    private List<Long> initialBalances = List.of();

    @BeforeEach
    void openPositions() {
        driver.keepIndexGuard();
        parameters.indexTimeoutMs = 10_000;
        driver.administerExchange(parameters.encodeCommand(), Commands.encodeMaxIndexMove(0, 0));
        driver.createTraders(List.of(SECOND_ORACLE, THIRD_ORACLE, FOURTH_ORACLE), 0);
        driver.depositCash(0, convertToCash(10_000));
        createTrader(A, 1_500);
        createAmpleTraders(B);
        executeTrade(A, B, POSITION_LOTS, 100);
        placeSellStop(A, 1, 80);
        placeOrder(B, Side.BUY, POSITION_LOTS, 69);
        driver.advanceTimeWithoutOutage(6_000);
        reportPrice(1, 100);
        initialBalances = listBalances();
    }

    @ParameterizedTest
    @CsvSource({"10, 10000", "1000, 10000", "89, 10000", "10, 0"})
    void wrongPriceOfOneSecondChangesNothing(double wrongPrice, long indexTimeoutMs) {
        parameters.indexTimeoutMs = indexTimeoutMs;
        applyParameters();
        driver.takeOutputs();

        reportEvery(100, 11, wrongPrice);

        assertUnconfirmed(100, wrongPrice);
        assertThat(takeMessages(PriceEventDecoder.class)).isEmpty();
        reportPrice(1, 100);
        assertConfirmed(100);
        assertThat(driver.queryMarket(1).unconfirmedMoveCount()).isEqualTo(1);
        assertNothingChanged();
    }

    @Test
    void wrongPriceMovesNoFunding() {
        parameters.fundingIntervalMs = 2_000;
        applyParameters();
        placeOrder(B, Side.BUY, 1, 99);
        placeOrder(B, Side.SELL, 1, 101);

        reportEvery(1_000, 2, 100);
        reportEvery(1_000, 2, 10);
        driver.advanceTimeWithoutOutage(2_000);

        // The rate of a premium of 0 is 0.01% in 8 hours, and both intervals pay it at the index of 100.
        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(6);
        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(1_500) - 2 * 60);
    }

    @Test
    void singleWrongReportNeverCounts() {
        reportPrice(1, 10);
        driver.advanceTimeWithoutOutage(60_000);

        assertUnconfirmed(100, 10);
        assertNothingChanged();
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 1_000, 3_000})
    void realFallOfOneSourceLiquidatesAfterThreeSeconds(long intervalMs) {
        reportEvery(intervalMs, 3_000 / intervalMs, 70);
        assertNothingChanged();

        reportEvery(intervalMs, 1, 70);

        assertConfirmed(70);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void fallThatContinuesLiquidatesWithinFourSeconds() {
        // The price passes the liquidation price at the third report.
        for (double price = 96; price >= 80; price -= 4) {
            reportEvery(1_000, 1, price);
        }
        assertThat(getPositionLots(A)).isEqualTo(POSITION_LOTS);

        reportEvery(1_000, 1, 76);

        assertConfirmed(88);
        assertThat(getPositionLots(A)).isLessThan(POSITION_LOTS);
    }

    @Test
    void wrongPriceAtTheEndOfARealFallDoesNotCount() {
        reportEvery(1_000, 3, 92);

        reportEvery(1_000, 1, 10);

        assertConfirmed(92);
        assertThat(getPositionLots(A)).isEqualTo(POSITION_LOTS);
    }

    @Test
    void moveCountsOnlyAsFarAsItHasLasted() {
        reportEvery(1_000, 1, 10);
        reportEvery(1_000, 1, 92);
        reportEvery(1_000, 2, 10);

        assertConfirmed(92);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000, 2_000, 2_900})
    void wrongPriceWalkedInSmallStepsStopsAtTheThreshold(long startDelayMs) {
        driver.advanceTime(startDelayMs);
        for (double price = 99; price >= 10; price--) {
            reportEvery(30, 1, price);
        }

        assertUnconfirmed(95, 10);
        reportPrice(1, 100);
        assertConfirmed(100);
        assertNothingChanged();
    }

    @ParameterizedTest
    @ValueSource(doubles = {100, 1_000})
    void flappingSourceConfirmsNothing(double otherPrice) {
        for (int count = 0; count < 10; count++) {
            reportEvery(1_000, 2, 10);
            reportEvery(1_000, 1, otherPrice);
        }

        assertThat(driver.queryMarket(1).indexPriceTicks()).isEqualTo(convertToTicks(100));
        assertNothingChanged();
    }

    @Test
    void secondKeyConfirmsAtOnce() {
        reportPrice(SECOND_ORACLE, 1, 100);
        reportPrice(ORACLE, 1, 70);
        assertUnconfirmed(100, 70);

        reportPrice(SECOND_ORACLE, 1, 71);

        assertConfirmed(70.5);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void twoSourcesThatDisagreeConfirmTheMoveThatBothReport() {
        reportPrice(SECOND_ORACLE, 1, 10);
        reportPrice(ORACLE, 1, 92);

        assertConfirmed(92);
    }

    @Test
    void wrongOneOfTwoSourcesNeverCountsAndItsRevocationEndsThePause() {
        for (int count = 0; count < 20; count++) {
            reportPrice(SECOND_ORACLE, 1, 10);
            reportEvery(1_000, 1, 100);
            assertUnconfirmed(100, 10);
        }

        driver.administerExchange(Commands.encodeRevokeKey(SECOND_ORACLE));
        reportPrice(1, 100);

        assertConfirmed(100);
        assertNothingChanged();
    }

    @Test
    void slowWalkOfOneOfTwoSourcesMovesTheIndexByHalfTheThreshold() {
        for (double price = 99; price >= 60; price--) {
            reportPrice(SECOND_ORACLE, 1, price);
            reportEvery(2_000, 1, 100);
        }

        assertUnconfirmed(97.5, 60);
    }

    @ParameterizedTest
    @ValueSource(ints = {THIRD_ORACLE, FOURTH_ORACLE})
    void wrongOneOfThreeOrFourSourcesPausesNothing(int wrongKeyId) {
        for (int keyId = ORACLE; keyId < wrongKeyId; keyId++) {
            reportPrice(keyId, 1, 100);
        }
        for (double wrongPrice : new double[] {10, 1_000, 10}) {
            reportPrice(wrongKeyId, 1, wrongPrice);
            assertConfirmed(100);
        }
        assertThat(driver.queryMarket(1).unconfirmedMoveCount()).isZero();

        for (int keyId = ORACLE; keyId < wrongKeyId; keyId++) {
            reportPrice(keyId, 1, 70);
        }

        assertConfirmed(70);
    }

    @Test
    void unconfirmedMoveGivesNoLeverageAtTheOldMark() {
        createTrader(C, 1_000);
        createTrader(D, 5_000);
        placeOrder(B, Side.SELL, 20, 100);
        assertThat(placeOrder(D, Side.BUY, 10, 100).filledLots()).isEqualTo(10);
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(500));

        reportPrice(1, 70);

        assertThat(placeOrder(C, Side.BUY, 11, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(placeOrder(C, Side.BUY, 10, 100).filledLots()).isEqualTo(10);
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(1)).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    @Test
    void laggingIndexGivesNoLeverageUntilItHasCaughtUp() {
        createTrader(C, 1_000);
        reportEvery(1_000, 1, 94);
        reportEvery(1_000, 3, 70);
        assertConfirmed(94);
        placeOrder(B, Side.SELL, 200, 94);

        // At the known price of 70, these 100 lots would have a deficit of 1,400.
        assertThat(placeOrder(C, Side.BUY, 100, 94).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(placeOrder(C, Side.BUY, 10, 94).filledLots()).isEqualTo(10);
        assertThat(placeOrder(C, Side.BUY, 1, 94).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(driver.queryAccount(C).withdrawable()).isEqualTo(convertToCash(60));

        reportEvery(1_000, 1, 70);

        assertConfirmed(70);
        placeOrder(B, Side.SELL, 50, 70);
        assertThat(placeOrder(C, Side.BUY, 50, 70).filledLots()).isEqualTo(50);
    }

    @Test
    void laggingIndexKeepsTheNotionalOfAnEarlierPositionFromWithdrawal() {
        createTrader(C, 500);
        executeTrade(C, B, 10, 100);
        reportEvery(1_000, 1, 94);
        reportEvery(1_000, 3, 70);
        assertConfirmed(94);

        assertThat(driver.sendCommand(C, Commands.encodeWithdraw(1)).code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        placeOrder(B, Side.BUY, 10, 93);
        assertThat(placeOrder(C, Side.SELL, 10, 93).filledLots()).isEqualTo(10);
    }

    @Test
    void isolatedPositionKeepsItsCollateralUntilALaggingIndexHasCaughtUp() {
        createTrader(C, 2_000);
        driver.sendCommand(C, Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        reportEvery(1_000, 1, 94);
        placeOrder(B, Side.SELL, 10, 100);
        assertThat(placeOrder(C, Side.BUY, 10, 100).filledLots()).isEqualTo(10);

        reportEvery(1_000, 3, 70);

        assertConfirmed(94);
        assertThat(driver.queryAccount(C).withdrawable()).isEqualTo(convertToCash(1_000));
        reportEvery(1_000, 1, 70);
        assertConfirmed(70);
        assertThat(driver.queryAccount(C).withdrawable()).isGreaterThan(convertToCash(1_000));
        assertThat(getPositionLots(C)).isEqualTo(10);
    }

    @Test
    void marginOfAnotherOrderOpensNoIsolatedPositionAtALaggingIndex() {
        createTrader(C, 2_000);
        driver.sendCommand(C, Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        assertThat(placeOrder(C, Side.BUY, 100, 50).code()).isEqualTo(ResultCode.OK);
        reportEvery(1_000, 1, 94);
        reportEvery(1_000, 3, 70);
        assertConfirmed(94);
        placeOrder(B, Side.SELL, 10, 94);

        assertThat(placeOrder(C, Side.BUY, 10, 94).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    @Test
    void firstPriceCountsAtOnceUnlessItsSourcesDisagree() {
        var second = new MarketParameters(2);
        var third = new MarketParameters(3);
        third.minSourceCount = 2;
        driver.administerExchange(second.encodeCommand(), third.encodeCommand());

        reportPrice(2, 50);
        reportPrice(3, 50);
        reportPrice(SECOND_ORACLE, 3, 5);

        assertThat(driver.queryMarket(2).indexPriceTicks()).isEqualTo(convertToTicks(50));
        assertThat(driver.queryMarket(3).indexPriceTicks()).isZero();
        reportPrice(SECOND_ORACLE, 3, 50);
        assertThat(driver.queryMarket(3).indexPriceTicks()).isEqualTo(convertToTicks(50));
    }

    @Test
    void outageDoesNotCountTowardTheDurationOfAMove() {
        reportPrice(1, 10);
        driver.advanceTime(60_000);

        reportEvery(1_000, 3, 10);

        assertUnconfirmed(100, 10);
        reportEvery(1_000, 1, 10);
        assertConfirmed(10);
    }

    @Test
    void marketThatReopensKeepsItsMarkUntilTheMoveIsConfirmed() {
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        driver.advanceTimeWithoutOutage(20_000);
        reportPrice(1, 10);

        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        assertUnconfirmed(100, 10);
        assertNothingChanged();
    }

    @Test
    void administratorConfirmsOnlyAPriceThatAFreshSourceReports() {
        reportPrice(SECOND_ORACLE, 1, 70);

        assertThat(tryConfirmIndex(1, 7)).isEqualTo(ResultCode.INVALID_PRICE);
        assertThat(tryConfirmIndex(1, -70)).isEqualTo(ResultCode.INVALID_PRICE);
        assertThat(tryConfirmIndex(2, 70)).isEqualTo(ResultCode.UNKNOWN_MARKET);
        assertUnconfirmed(100, 70);
        assertThat(tryConfirmIndex(1, 71)).isEqualTo(ResultCode.OK);

        assertConfirmed(70);
        assertThat(getPositionLots(A)).isZero();
        // The confirmation has dropped the other source's report.
        reportPrice(SECOND_ORACLE, 1, 69);
        assertConfirmed(69);
        driver.advanceTimeWithoutOutage(11_000);
        assertThat(tryConfirmIndex(1, 69)).isEqualTo(ResultCode.INVALID_PRICE);
    }

    @Test
    void settlementEndsAnUnconfirmedMove() {
        reportPrice(1, 10);

        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(100)));

        assertConfirmed(100);
        assertThat(tryConfirmIndex(1, 100)).isEqualTo(ResultCode.MARKET_MODE);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0, 99", "40000, 0, 98", "1000000, 0, 90", "100000, 300000, 70"})
    void thresholdIsTheParameterOrTheClampedMaintenanceRate(int marginPpm, int maxMovePpm, double lowestPrice) {
        var second = new MarketParameters(2);
        second.tiers = List.of(new MarketParameters.Tier(0, marginPpm));
        driver.administerExchange(
                second.encodeCommand(), Commands.encodeMaxIndexMove(2, maxMovePpm), second.encodeCommand());
        reportPrice(2, 100);

        reportPrice(2, lowestPrice);
        reportPrice(2, lowestPrice - 0.01);

        assertThat(driver.queryMarket(2).indexPriceTicks()).isEqualTo(convertToTicks(lowestPrice));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1_000_001})
    void thresholdOutsideItsRangeIsRejected(int maxMovePpm) {
        var result = driver.tryAdminister(Commands.encodeMaxIndexMove(1, maxMovePpm));

        assertThat(result.code()).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(result.orderId()).isEqualTo(SetMaxIndexMoveDecoder.maxIndexMovePpmId());
    }

    /** Advances the time by {@code intervalMs} before each of the first oracle's reports. */
    private void reportEvery(long intervalMs, long reportCount, double price) {
        for (long count = 0; count < reportCount; count++) {
            driver.advanceTime(intervalMs);
            reportPrice(1, price);
            driver.drainPendingWork();
        }
    }

    private ResultCode tryConfirmIndex(int marketId, double price) {
        return driver.tryAdminister(Commands.encodeConfirmIndex(marketId, convertToTicks(price)))
                .code();
    }

    private void assertConfirmed(double index) {
        assertUnconfirmed(index, 0);
    }

    private void assertUnconfirmed(double index, double unconfirmedPrice) {
        driver.drainPendingWork();
        var market = driver.queryMarket(1);
        assertThat(List.of(market.indexPriceTicks(), market.markPriceTicks(), market.unconfirmedPriceTicks()))
                .containsExactly(convertToTicks(index), convertToTicks(index), convertToTicks(unconfirmedPrice));
    }

    private void assertNothingChanged() {
        driver.drainPendingWork();
        assertThat(listBalances()).isEqualTo(initialBalances);
        assertThat(getPositionLots(A)).isEqualTo(POSITION_LOTS);
        assertThat(driver.queryAccount(A).openOrderCount()).as("the stop").isEqualTo(1);
    }

    private List<Long> listBalances() {
        return Stream.of(0, 1, A, B).map(id -> driver.queryAccount(id).equity()).toList();
    }
}
