package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A has 2,000, a long of 100 in market 1 against B, and a short of 100 in market 2 against C. An index times out after 10 s. */
final class OutagePriceScenarioTest extends ScenarioSupport {
    private static final long GRACE_MS = 30_000;

    @BeforeEach
    void openHedgedPositions() {
        var otherParameters = new MarketParameters(2);
        otherParameters.indexTimeoutMs = 10_000;
        parameters.indexTimeoutMs = 10_000;
        driver.administerExchange(parameters.encodeCommand(), otherParameters.encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 2_000);
        createAmpleTraders(B, C);
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, A, 100, 100);
    }

    @ParameterizedTest
    @CsvSource({"6000, 0", "12000, 0", "6000, 50000", "12000, 50000"})
    void firstReportMovesNoMoneyOfAHedgedAccount(long outageMs, int fundCash) {
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(fundCash));
        driver.takeOutputs();
        driver.advanceTime(outageMs);
        reportPrice(1, 70);
        driver.advanceTimeWithoutOutage(2_000);
        reportPrice(2, 70);
        driver.drainPendingWork();

        assertThat(driver.queryExchange().liquidationCount()).isZero();
        assertThat(takeMessages(BalanceEventDecoder.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 12_000, 1L << 42})
    void pauseThatOnlyTheWallClocksShowLiquidatesNoHedgedAccount(long pauseMs) {
        driver.setClockOffsets(0, pauseMs);
        reportPrice(1, 70);
        driver.advanceTimeWithoutOutage(2_000);
        reportPrice(2, 70);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().liquidationCount()).isZero();

        reportPrice(1, 20);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {6_000, 12_000})
    void firstSourceToReturnDoesNotDecideAlone(long outageMs) {
        reportPrice(B, 1, 100);
        reportPrice(C, 1, 100);
        driver.advanceTime(outageMs);
        reportPrice(2, 70);
        reportPrice(ORACLE, 1, 20);
        reportPrice(B, 1, 70);
        driver.drainPendingWork();
        reportPrice(C, 1, 70);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().liquidationCount()).isZero();

        reportPrice(B, 1, 20);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(1);
    }

    @Test
    void medianOfOldAndNewReportsLiquidatesNobody() {
        // Only an index without a timeout keeps reports from before an outage.
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(B, 2, 100);
        reportPrice(C, 2, 100);
        driver.advanceTime(6_000);
        reportPrice(1, 70);
        reportPrice(2, 70);
        driver.drainPendingWork();

        assertThat(driver.queryMarket(2).markPriceTicks()).isEqualTo(convertToTicks(100));
        assertThat(driver.queryExchange().liquidationCount()).isZero();
    }

    @Test
    void sourceThatWasStaleBeforeTheOutageDelaysNoLiquidation() {
        reportPrice(B, 1, 100);
        driver.advanceTimeWithoutOutage(11_000);
        reportPrice(1, 100);
        driver.advanceTime(12_000);
        reportPrice(1, 70);
        reportPrice(2, 100);
        driver.drainPendingWork();

        assertThat(getPositionLots(A)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"OPEN, 5", "HALTED, 5", "OPEN, " + RulesVersion.CURRENT, "HALTED, " + RulesVersion.CURRENT})
    void marketWithoutAPriceProtectsOnlyUntilTheEndOfTheGracePeriod(MarketMode mode, int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        driver.administerExchange(Commands.encodeMarketMode(2, mode));
        driver.advanceTime(12_000);
        driver.advanceTimeWithoutOutage(GRACE_MS - 1);
        reportPrice(1, 70);
        assertThat(driver.drainPendingWork()).isZero();
        assertThat(driver.queryExchange().liquidationCount()).isZero();

        driver.advanceTime(1);
        assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(1);
    }

    @Test
    void marketThatIsHaltedAfterTheOutageProtectsUntilTheEndOfTheGracePeriod() {
        driver.advanceTime(12_000);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        driver.advanceTimeWithoutOutage(GRACE_MS - 1);
        reportPrice(1, 70);
        assertThat(driver.drainPendingWork()).isZero();
        assertThat(driver.queryExchange().liquidationCount()).isZero();

        driver.advanceTime(1);
        assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(1);
    }

    /** The runbook recommends cancel-only mode after an outage. */
    @ParameterizedTest
    @CsvSource({"6000, CANCEL_ONLY", "12000, CANCEL_ONLY", "12000, POST_ONLY"})
    void modeChangeBetweenTwoReportsFreezesNoOutdatedMark(long outageMs, MarketMode mode) {
        driver.advanceTime(outageMs);
        driver.takeOutputs();
        reportPrice(1, 70);
        driver.administerExchange(Commands.encodeMarketMode(0, mode));
        reportPrice(2, 70);
        reportPrice(2, 60);
        driver.advanceTimeWithoutOutage(GRACE_MS);
        driver.drainPendingWork();

        assertThat(takeMessages(BalanceEventDecoder.class)).isEmpty();
        assertThat(driver.queryMarket(2).markPriceTicks()).isEqualTo(convertToTicks(70));
    }

    @ParameterizedTest
    @CsvSource({"6000, CANCEL_ONLY, CANCEL_ONLY", "12000, CANCEL_ONLY, POST_ONLY", "12000, HALTED, CANCEL_ONLY"})
    void modeChangeAfterAnOpeningFreezesNoOutdatedMark(long outageMs, MarketMode modeBefore, MarketMode modeAfter) {
        driver.administerExchange(Commands.encodeMarketMode(0, modeBefore));
        driver.advanceTime(outageMs);
        driver.advanceTimeWithoutOutage(2_000);
        driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.OPEN));
        driver.takeOutputs();
        reportPrice(1, 70);
        driver.administerExchange(Commands.encodeMarketMode(0, modeAfter));
        reportPrice(2, 70);
        reportPrice(2, 60);
        driver.advanceTimeWithoutOutage(GRACE_MS);
        driver.drainPendingWork();

        assertThat(takeMessages(BalanceEventDecoder.class)).isEmpty();
        assertThat(driver.queryMarket(2).markPriceTicks()).isEqualTo(convertToTicks(70));
    }

    @Test
    void emptyMarketThatReopensGivesNoLeverageAtAPriceFromBeforeTheOutage() {
        var thirdParameters = new MarketParameters(3);
        thirdParameters.indexTimeoutMs = 60_000;
        driver.administerExchange(thirdParameters.encodeCommand());
        reportPrice(3, 100);
        driver.administerExchange(Commands.encodeMarketMode(3, MarketMode.CANCEL_ONLY));
        driver.advanceTime(6_000);
        driver.advanceTimeWithoutOutage(2_000);
        driver.administerExchange(Commands.encodeMarketMode(3, MarketMode.OPEN));

        assertThat(placeLeveragedBid(3, 100)).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        reportPrice(3, 100);
        assertThat(placeOrder(D, Side.BUY, 100, 100, order -> order.marketId = 3)
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    @Test
    @ExpectedFailure(bug = "r6-final5-02-reopened-market-is-live-at-mixed-index", message = "a leveraged order")
    void marketThatReopensGivesNoLeverageAtAnIndexWithAReportFromBeforeTheOutage() {
        reportPrice(B, 1, 100);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.CANCEL_ONLY));
        driver.advanceTime(6_000);
        driver.advanceTimeWithoutOutage(2_000);
        reportPrice(B, 1, 70);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        assertThat(placeLeveragedBid(1, 85))
                .as("a leveraged order at the mixed index")
                .isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    private ResultCode placeLeveragedBid(int marketId, int price) {
        createTrader(D, 2_000);
        return placeOrder(D, Side.BUY, 100, price, order -> order.marketId = marketId)
                .code();
    }

    @ParameterizedTest
    @CsvSource({"CANCEL_ONLY, CANCEL_ONLY", "OPEN, HALTED"})
    void outageMovesNoMarkThatWasFrozenOrIsHalted(MarketMode modeBefore, MarketMode modeAfter) {
        driver.administerExchange(Commands.encodeMarketMode(2, modeBefore));
        driver.advanceTime(12_000);
        driver.administerExchange(Commands.encodeMarketMode(2, modeAfter));
        reportPrice(2, 70);

        assertThat(driver.queryMarket(2).markPriceTicks()).isEqualTo(convertToTicks(100));
    }

    /** A's equity is 5,000 at the mixed marks, and 2,000 at the true ones. It tries to lose 2,400 to C. */
    @ParameterizedTest
    @ValueSource(longs = {6_000, 12_000})
    void equityAtMixedMarksCannotBeTradedAway(long outageMs) {
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(50_000));
        driver.advanceTime(outageMs);
        reportPrice(2, 70);
        placeOrder(C, Side.SELL, 100, 94, order -> order.marketId = 2);
        placeOrder(A, Side.BUY, 100, 94, order -> order.marketId = 2);
        reportPrice(1, 70);
        driver.drainPendingWork();

        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(convertToCash(50_000));
        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(2_000));
    }

    @Test
    void returnToRulesVersion4RestoresLeverageAfterAShortOutage() {
        driver.depositCash(A, convertToCash(1_000));
        placeOrder(B, Side.SELL, 1, 100);
        driver.advanceTime(6_000);
        assertThat(placeOrder(A, Side.BUY, 1, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);

        executor.setRulesVersion(RulesVersion.V4);
        assertThat(placeOrder(A, Side.BUY, 1, 100).filledLots()).isOne();
    }

    @Test
    void settlementBeforeTheOtherMarketsPriceCausesNoHaircut() {
        driver.advanceTime(12_000);
        driver.takeOutputs();
        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(70)));
        driver.drainPendingWork();
        reportPrice(2, 70);
        driver.drainPendingWork();

        assertThat(driver.queryMarket(1).mode()).isEqualTo(MarketMode.DELISTED);
        assertThat(takeMessages(BalanceEventDecoder.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {6_000, 12_000})
    void withdrawalWaitsForThePricesOfTheAccountsOwnPositions(long outageMs) {
        driver.depositCash(A, convertToCash(20_000));
        driver.advanceTime(outageMs);
        reportPrice(1, 100);
        assertThat(withdrawCash(A)).isEqualTo(ResultCode.NO_MARK_PRICE);
        assertThat(withdrawCash(B)).isEqualTo(ResultCode.OK);

        reportPrice(2, 100);
        assertThat(withdrawCash(A)).isEqualTo(ResultCode.OK);
    }

    private ResultCode withdrawCash(int accountId) {
        return driver.sendCommand(accountId, Commands.encodeWithdraw(convertToCash(1)))
                .code();
    }
}
