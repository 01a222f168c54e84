package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BasisCollusionScenarioTest extends ScenarioSupport {
    @Test
    void collateralOfAHaltedPositionCannotLeaveThroughTheBasis() {
        openLiveAndHaltedPositions();
        assertThat(driver.queryAccount(A).withdrawable()).isZero();
        double markPrice = steerMark(99, 99.6);

        assertThat(markPrice).isLessThan(99.6);
        assertThat(sellToColluder(markPrice)).isZero();
        assertThat(sellToColluder(100)).isEqualTo(1_800);
        assertThat(getCash(A)).as("cash that covers the halted position").isEqualTo(convertToCash(10_000));
    }

    @Test
    void raisedMarkFreesNoCollateralOfAHaltedPosition() {
        openLiveAndHaltedPositions();
        assertThat(steerMark(100.4, 101)).isGreaterThan(100.4);

        placeOrder(B, Side.BUY, 1, 99.99);
        assertThat(placeOrder(A, Side.SELL, 1, 99.99, order -> order.timeInForce = TimeInForce.IOC)
                        .filledLots())
                .isZero();
        assertThat(sellToColluder(100)).isEqualTo(1_800);
    }

    @Test
    void liquidationAtASteeredMarkPassesNoCollateralOfAHaltedPosition() {
        openLiveAndHaltedPositions();
        reportPrice(1, 97.5);
        long equity = driver.queryAccount(A).equity();
        steerMark(96, 97);
        driver.drainPendingWork();

        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(getCash(A)).as("equity at the index").isEqualTo(equity);
    }

    @Test
    void liquidationSellsToNoBidBetweenTheSteeredMarkAndTheIndex() {
        openLiveAndHaltedPositions();
        createAmpleTraders(D);
        assertThat(steerMark(99, 99.6)).isLessThan(99.6);
        placeOrder(D, Side.BUY, 1_800, 96.99);
        placeOrder(D, Side.BUY, 100, 97);
        reportPrice(1, 97);
        driver.drainPendingWork();

        assertThat(getPositionLots(D)).isEqualTo(100);
        assertThat(getCash(A)).isEqualTo(convertToCash(10_000 - 1_800 * 3));
    }

    /** A's cash after the close of 1,800 lots from 100, with the index at 95.50 and the mark at 95.03. */
    @ParameterizedTest
    @CsvSource({"0, 1054", "10, 1054", "11, 1108", "15, 1504", "19, 1900", "100, 1900"})
    void closingPriceExceedsTheMarkOnlyByTheCollateralAtStake(long haltedLots, double expectedCash) {
        openLiveAndHaltedPositions(haltedLots);
        assertThat(steerMark(99, 99.6)).isLessThan(99.6);
        reportPrice(1, 95.5);
        driver.drainPendingWork();

        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(getCash(A)).isEqualTo(convertToCash(expectedCash));
    }

    @Test
    void oneHaltedLotRaisesTheClosingPriceOfABankruptAccountByAtMostItsNotional() {
        openLiveAndHaltedPositions(1);
        assertThat(steerMark(99, 99.6)).isLessThan(99.6);
        driver.takeOutputs();
        reportPrice(1, 90);
        driver.drainPendingWork();

        long markTicks = driver.queryMarket(1).markPriceTicks();
        assertThat(takeTrades()).containsExactly(describeLots(1_800, markTicks + 100 * 100 / 1_800));
    }

    private void openLiveAndHaltedPositions() {
        openLiveAndHaltedPositions(100);
    }

    private void openLiveAndHaltedPositions(long haltedLots) {
        parameters.maxBasisPpm = 5_000;
        parameters.tiers = List.of(new MarketParameters.Tier(0, 50_000));
        applyParameters();
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 10_000);
        createAmpleTraders(B, C);
        executeTrade(A, B, 1_800, 100);
        if (haltedLots > 0) {
            executeTrade(2, A, C, haltedLots, 100);
        }
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
    }

    /** Lets B's quotes move the mark while the index is constant, and returns the mark. */
    private double steerMark(double bidPrice, double askPrice) {
        double indexPrice = driver.queryMarket(1).indexPriceTicks() / 100.0;
        placeOrder(B, Side.BUY, 1, bidPrice);
        placeOrder(B, Side.SELL, 1, askPrice);
        for (int sampleIndex = 0; sampleIndex < 25; sampleIndex++) {
            driver.advanceTimeWithoutOutage(1_000);
            reportPrice(1, indexPrice);
        }
        driver.sendCommand(B, Commands.encodeMassCancel(0, SideFilter.BOTH));
        return driver.queryMarket(1).markPriceTicks() / 100.0;
    }

    private long sellToColluder(double price) {
        placeOrder(B, Side.BUY, 1_800, price);
        return placeOrder(A, Side.SELL, 1_800, price, order -> order.isReduceOnly = true)
                .filledLots();
    }
}
