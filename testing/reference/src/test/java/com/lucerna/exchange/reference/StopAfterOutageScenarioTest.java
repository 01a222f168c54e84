package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After an outage every index is stale, and the markets' first reports arrive in different batches. */
final class StopAfterOutageScenarioTest extends ScenarioSupport {
    private long stopId;
    private long graceEndTimeMs;
    private boolean pausesStops;

    @BeforeEach
    void openTwoPositionsWithAStop() {
        parameters.indexTimeoutMs = 10_000;
        applyParameters();
        var second = new MarketParameters(2);
        second.indexTimeoutMs = 10_000;
        driver.administerExchange(second.encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 5_000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        executeTrade(2, A, B, 100, 100);
        stopId = placeSellStop(A, 100, 99).orderId();
        placeOrder(B, Side.BUY, 100, 97.4);
    }

    @Test
    void stopSurvivesUntilThePriceOfTheAccountsOtherMarket() {
        driver.advanceTime(20_000);
        reportPrice(1, 98);
        reportPrice(2, 100);

        assertThat(takeCancelReasons()).as("reasons of the cancels").isEmpty();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }

    @Test
    void stopFillsIfOneCommandReportsBothMarkets() {
        driver.advanceTime(20_000);
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, convertToTicks(98), 2, convertToTicks(100))));

        assertThat(takeCancelReasons()).isEmpty();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }

    @Test
    void staleMarketDoesNotDelayTheStopOfAnAccountWithoutAPositionThere() {
        createAmpleTraders(C);
        executeTrade(2, C, A, 100, 100);
        driver.advanceTimeWithoutOutage(20_000);
        reportPrice(1, 98);

        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void stopThatCouldFillInPartSurvivesUntilThePriceOfTheOtherMarket() {
        placeOrder(B, Side.BUY, 10, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTime(4_999);
        reportPrice(1, 98);
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void partialFillDoesNotWaitForTheOtherMarket() {
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();

        assertStopFillsInTwoParts();
    }

    @Test
    void stopSurvivesMarketsThatReopenInTurn() {
        placeOrder(B, Side.BUY, 10, 98.5);
        driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.HALTED));
        driver.advanceTimeWithoutOutage(6_000);
        reportPrice(1, 98);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));

        assertStopFilled();
    }

    @Test
    void fillOrKillStopWaitsForTheOtherMarket() {
        driver.sendCommand(A, Commands.encodeCancel(stopId, ""));
        driver.takeOutputs();
        placeOrder(A, Side.SELL, 100, 97, order -> {
            order.timeInForce = TimeInForce.FOK;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(99);
        });
        placeOrder(B, Side.BUY, 10, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTime(5_000);
        reportPrice(1, 98);
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void partialFillWaitsForAtMostFiveSecondsUnderRulesVersion4() {
        executor.setRulesVersion(4);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        assertThat(getPositionLots(A)).isEqualTo(100);
        driver.advanceTime(5_000);
        reportPrice(1, 98);

        assertThat(getPositionLots(A)).isEqualTo(10);
    }

    @ParameterizedTest(name = "rulesVersion={0} isOutage={1}")
    @CsvSource({RulesVersion.V5 + ", true", RulesVersion.CURRENT + ", false", RulesVersion.CURRENT + ", true"})
    void partialFillWaitsOnlyForAGracePeriod(int rulesVersion, boolean isOutage) {
        selectRulesVersion(rulesVersion);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterGap(isOutage);
        finishGracePeriod(98);

        assertStopFillsInTwoParts();
    }

    @ParameterizedTest(name = "isRetriedWhileStale={0}")
    @ValueSource(booleans = {false, true})
    void secondGapInThePricesDoesNotExtendTheDeferralOfAPartialFillUnderRulesVersion4(boolean isRetriedWhileStale) {
        executor.setRulesVersion(4);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTimeWithoutOutage(11_000);
        if (isRetriedWhileStale) {
            driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        }
        assertThat(getPositionLots(A)).isEqualTo(100);
        reportPrice(1, 98);

        assertThat(getPositionLots(A)).isEqualTo(10);
    }

    @ParameterizedTest(name = "rulesVersion={0} isRetriedWhileStale={1}")
    @CsvSource({
        RulesVersion.V5 + ", false",
        RulesVersion.V5 + ", true",
        RulesVersion.CURRENT + ", false",
        RulesVersion.CURRENT + ", true"
    })
    void secondGapInThePricesDoesNotExtendTheDeferralOfAPartialFill(int rulesVersion, boolean isRetriedWhileStale) {
        selectRulesVersion(rulesVersion);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTimeWithoutOutage(11_000);
        if (isRetriedWhileStale) {
            driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        }
        finishGracePeriod(98);

        assertStopFillsInTwoParts();
    }

    @Test
    void reopeningTheMarketDoesNotExtendTheDeferralOfAPartialFillUnderRulesVersion4() {
        executor.setRulesVersion(4);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        driver.advanceTime(5_000);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        assertThat(getPositionLots(A)).isEqualTo(10);
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void reopeningTheMarketDoesNotExtendTheDeferralOfAPartialFill(int rulesVersion) {
        selectRulesVersion(rulesVersion);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        driver.advanceTimeWithoutOutage(5_000);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        finishGracePeriod(98);

        assertStopFillsInTwoParts();
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void stopFillsInPartAtAReopeningAfterTheGracePeriod(int rulesVersion) {
        selectRulesVersion(rulesVersion);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        finishGracePeriod(98);
        assertThat(getPositionLots(A)).isEqualTo(pausesStops ? 100 : 10);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        assertStopFillsInTwoParts();
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void stopFillsInPartAtTheFirstPriceAfterTheGracePeriod(int rulesVersion) {
        selectRulesVersion(rulesVersion);
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTimeWithoutOutage(31_000);
        assertThat(getPositionLots(A)).isEqualTo(pausesStops ? 100 : 10);
        reportPrice(1, 98);

        assertStopFillsInTwoParts();
    }

    @Test
    void partialFillIsDeferredAgainInAnOutageAfterTheMarkRecovered() {
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        reportPrice(1, 100);
        reportFirstMarketAfterOutage();
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void partialFillIsDeferredAgainIfTheMarkRecoveredAfterARetryInAStaleMarket() {
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTimeWithoutOutage(11_000);
        reportPrice(2, 100);
        reportPrice(1, 100);
        reportFirstMarketAfterOutage();
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void partialFillIsDeferredAgainAfterAnOutageDuringItsDeferral() {
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        reportFirstMarketAfterOutage();
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void remainderOfAPartlyFilledStopSurvivesALastingStaleMarket() {
        placeOrder(B, Side.BUY, 90, 98.5);
        reportFirstMarketAfterOutage();
        driver.advanceTime(5_000);
        reportPrice(1, 98);
        reportPrice(2, 100);

        assertStopFilled();
    }

    @Test
    void deferredStopFillsInPartBeforeALiquidationUnderRulesVersion4() {
        executor.setRulesVersion(4);
        placeOrder(B, Side.BUY, 90, 98.5);
        driver.advanceTimeWithoutOutage(20_000);
        reportPrice(1, 98);
        assertThat(getPositionLots(A)).isEqualTo(100);
        driver.sendCommand(B, Commands.encodeMassCancel(1, SideFilter.BOTH));
        placeOrder(B, Side.BUY, 90, 56);
        placeOrder(B, Side.BUY, 10, 55.9);
        reportPrice(1, 56);

        assertThat(getPositionLots(A)).isEqualTo(10);
        assertThat(driver.queryExchange().liquidationCount()).isZero();
    }

    @ParameterizedTest(name = "rulesVersion={0} isOutage={1}")
    @CsvSource({RulesVersion.V5 + ", true", RulesVersion.CURRENT + ", false", RulesVersion.CURRENT + ", true"})
    void stopFillsInPartBeforeALiquidation(int rulesVersion, boolean isOutage) {
        selectRulesVersion(rulesVersion);
        reportFirstMarketAfterGap(isOutage);
        assertThat(getPositionLots(A)).isEqualTo(100);
        driver.sendCommand(B, Commands.encodeMassCancel(1, SideFilter.BOTH));
        placeOrder(B, Side.BUY, 90, 56);
        placeOrder(B, Side.BUY, 10, 55.7);
        reportPrice(1, 56);
        finishGracePeriod(56);

        assertThat(getPositionLots(A)).isEqualTo(10);
        assertThat(driver.queryExchange().liquidationCount()).isZero();
        assertThat(driver.queryAccount(A).openOrderCount()).isOne();
    }

    @Test
    void deferredStopTakesOnlyABidAtTheIndexWhileTheOtherMarketIsStaleUnderRulesVersion4() {
        executor.setRulesVersion(4);
        reportFirstMarketAfterOutage();
        driver.advanceTime(6_000);
        reportPrice(1, 98);
        assertThat(getPositionLots(A)).isEqualTo(100);
        assertThat(executor.hasPendingWork()).isFalse();
        placeOrder(B, Side.BUY, 100, 98);
        reportPrice(1, 98);

        assertStopFilled();
        assertThat(describeBook()).isEqualTo("100@97.4 |");
    }

    @ParameterizedTest(name = "isOutage={0}")
    @ValueSource(booleans = {false, true})
    void deferredStopTakesOnlyABidNearTheIndexWhileTheOtherMarketIsStale(boolean isOutage) {
        reportFirstMarketAfterGap(isOutage);
        finishGracePeriod(98, /* expectedLots= */ 100);
        driver.advanceTimeWithoutOutage(6_000);
        reportPrice(1, 98);
        assertThat(getPositionLots(A)).isEqualTo(100);
        assertThat(executor.hasPendingWork()).isFalse();
        placeOrder(B, Side.BUY, 100, 98);
        reportPrice(1, 98);

        assertStopFilled();
        assertThat(describeBook()).isEqualTo("100@97.4 |");
    }

    @Test
    void deferredStopAwaitsItsTriggerAgainAfterTheMarkRecovers() {
        reportFirstMarketAfterOutage();
        reportPrice(1, 100);
        reportPrice(2, 100);
        assertThat(getPositionLots(A)).isEqualTo(100);
        reportPrice(1, 98);

        assertStopFilled();
    }

    @Test
    void deferredStopCanBeCancelled() {
        reportFirstMarketAfterOutage();
        driver.sendCommand(A, Commands.encodeCancel(stopId, ""));
        reportPrice(2, 100);

        assertThat(takeCancelReasons()).containsExactly(OrderReason.CANCEL_REQUESTED);
        assertThat(getPositionLots(A)).isEqualTo(100);
    }

    @Test
    void deferredStopFiresAfterAReturnToRulesVersion3() {
        reportFirstMarketAfterOutage();
        executor.setRulesVersion(3);
        driver.executeInputs();

        assertStopFilled();
    }

    @Test
    void retriesAreSlicedAndFollowTheStopOfAnotherAccountUnderRulesVersion4() {
        executor.setRulesVersion(4);
        createAmpleTraders(C);
        executeTrade(C, B, 1, 100);
        placeSellStop(C, 1, 97.95);
        IntStream.range(0, 99).forEach(_ -> placeSellStop(A, 100, 99));
        reportFirstMarketAfterOutage();
        driver.drainPendingWork();
        reportPrice(1, 97.95);

        assertThat(getPositionLots(C)).isZero();
        assertThat(driver.drainPendingWork()).isEqualTo(4);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(100);
    }

    @ParameterizedTest(name = "rulesVersion={0} isOutage={1}")
    @CsvSource({RulesVersion.V5 + ", true", RulesVersion.CURRENT + ", false", RulesVersion.CURRENT + ", true"})
    void retriesAreSlicedAndFollowTheStopOfAnotherAccount(int rulesVersion, boolean isOutage) {
        selectRulesVersion(rulesVersion);
        createAmpleTraders(C);
        executeTrade(C, B, 1, 100);
        placeSellStop(C, 1, 97.95);
        IntStream.range(0, 99).forEach(_ -> placeSellStop(A, 100, 99));
        reportFirstMarketAfterGap(isOutage);
        if (isOutage) {
            // Under rules version 5 all stops wait for an open market's report, and a halted market delays only those
            // of its holders. Later versions still have slices of A's stops pending.
            reportPrice(1, 97.95);
            assertThat(getPositionLots(C)).isOne();
            assertThat(pausesStops || executor.hasPendingWork()).isTrue();
            reportPrice(1, 98);
            driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        }
        driver.drainPendingWork();
        reportPrice(1, 97.95);

        assertThat(getPositionLots(C)).isZero();
        // Under rules version 5 a retry during a grace period takes no step.
        assertThat(driver.drainPendingWork()).isEqualTo(pausesStops ? 3 : 4);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(100);
    }

    @Test
    void stopFiresAtOnceUnderRulesVersion3() {
        executor.setRulesVersion(3);
        driver.advanceTime(20_000);
        reportPrice(1, 98);

        assertThat(takeCancelReasons()).doesNotContain(OrderReason.MARGIN);
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }

    private void selectRulesVersion(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        pausesStops = rulesVersion == RulesVersion.V5;
    }

    private void reportFirstMarketAfterOutage() {
        reportFirstMarketAfterGap(/* isOutage= */ true);
    }

    private void reportFirstMarketAfterGap(boolean isOutage) {
        if (isOutage) {
            driver.advanceTime(20_000);
            graceEndTimeMs = driver.getTimeMs() + 30_000;
        } else {
            driver.advanceTimeWithoutOutage(20_000);
        }
        reportPrice(1, 98);
    }

    /** Rules version 5 pauses the stop during the grace period. Later versions fill 90 of its lots at once. */
    private void finishGracePeriod(double price) {
        finishGracePeriod(price, pausesStops ? 100 : 10);
    }

    /** Checks A's position in the last millisecond of the grace period, if there is one, and ends that period. */
    private void finishGracePeriod(double price, long expectedLots) {
        if (graceEndTimeMs != 0) {
            driver.advanceTimeWithoutOutage(graceEndTimeMs - 1 - driver.getTimeMs());
            reportPrice(1, price);
            assertThat(getPositionLots(A)).isEqualTo(expectedLots);
            driver.advanceTime(1);
        }
    }

    private void assertStopFillsInTwoParts() {
        assertThat(getPositionLots(A)).isEqualTo(10);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        reportPrice(2, 100);
        assertStopFilled();
    }

    private void assertStopFilled() {
        assertThat(takeCancelReasons()).as("reasons of the cancels").isEmpty();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }
}
