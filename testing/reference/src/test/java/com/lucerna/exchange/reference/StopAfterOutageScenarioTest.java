package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After an outage every index is stale, and the markets' first reports arrive in different batches. */
final class StopAfterOutageScenarioTest extends ScenarioSupport {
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
        placeSellStop(A, 100, 99);
        placeOrder(B, Side.BUY, 100, 97.9);
    }

    @Test
    @ExpectedFailure(bug = "lead-stop-cancelled", message = "reasons of the cancels")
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
    void stopFiresAtOnceUnderRulesVersion3() {
        executor.setRulesVersion(3);
        driver.advanceTime(20_000);
        reportPrice(1, 98);

        assertThat(takeCancelReasons()).doesNotContain(OrderReason.MARGIN);
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }
}
