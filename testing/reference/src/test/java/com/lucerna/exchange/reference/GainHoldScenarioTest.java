package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gain hold begins before any deficit arises, and counts only later gains. A scan takes several batches here. */
final class GainHoldScenarioTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;
    private static final int LAST = 50_000;

    @Override
    int getRestoreIntervalBatches() {
        return 3;
    }

    @BeforeEach
    void listSecondMarket() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        driver.createScannedAccounts(10, 5000);
    }

    @Test
    void positionOpenedAfterASmallMovePaysNoHaircut() {
        createTrader(A, 11_000);
        createTrader(B, 50_000);
        createTrader(C, 50_000);
        createTrader(D, 50_000);
        createTrader(LAST, 1000);
        executeTrade(B, C, 1000, 100);
        executeTrade(2, LAST, D, 100, 100);
        driver.drainPendingWork();
        reportPrice(1, 101.9);
        executeTrade(A, B, 1000, 101.9);
        reportPrice(2, 70);
        driver.drainPendingWork();
        assertThat(Stream.of(A, D, LAST).map(this::getCash))
                .containsExactly(convertToCash(11_000), convertToCash(51_000), 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finalFundingIsCutFromItsReceiver(boolean settlesFirst) {
        leaveHaltedPosition(80.1);
        var commands = List.of(Commands.encodeSettleFunding(2, 5_000_000), Commands.encodeSettleMarket(2, 10_000));
        driver.administerExchange(commands.get(settlesFirst ? 1 : 0), commands.get(settlesFirst ? 0 : 1));
        driver.drainPendingWork();
        assertThat(Stream.of(LAST, B).map(this::getCash)).containsExactly(0L, convertToCash(1_200_000));
    }

    @Test
    void smallMoveDirectlyAfterReopeningIsCutFromItsWinner() {
        leaveHaltedPosition(80.1);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        reportPrice(2, 99);
        driver.drainPendingWork();
        assertThat(Stream.of(LAST, B).map(this::getCash)).containsExactly(0L, convertToCash(1_200_000));
    }

    @Test
    void moveDirectlyAfterARiseOfTheMarginRateIsCutFromItsWinner() {
        parameters.tiers = List.of(new MarketParameters.Tier(0, 10_000));
        applyParameters();
        createTrader(LAST, 1000);
        createTrader(B, 50_000);
        executeTrade(LAST, B, 1000, 100);
        driver.drainPendingWork();
        parameters.tiers = List.of(new MarketParameters.Tier(0, 200_000));
        applyParameters();
        reportPrice(1, 97);
        driver.drainPendingWork();
        assertThat(Stream.of(LAST, B).map(this::getCash)).containsExactly(0L, convertToCash(51_000));
    }

    @Test
    void smallMoveDirectlyAfterTheGracePeriodIsCutFromItsWinner() {
        createTrader(LAST, 10_000);
        createTrader(B, 50_000);
        executeTrade(LAST, B, 1000, 100);
        driver.advanceTime(5000);
        reportPrice(1, 90.1);
        driver.advanceTimeWithoutOutage(29_900);
        driver.advanceTime(100);
        reportPrice(1, 89);
        driver.drainPendingWork();
        assertThat(Stream.of(LAST, B).map(this::getCash)).containsExactly(0L, convertToCash(60_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void fundKeepsTheCoverOfADeficitWhileItsMarketSettles(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        leaveHaltedPosition(79);
        checkCoverAndSettleMarket();
    }

    @Test
    void winnerPaysADeficitWithoutCoverWhenItsMarketSettles() {
        leaveHaltedPosition(79);
        settleMarketWithoutWithdrawableFund();
        assertThat(Stream.of(FUND, B).map(this::getCash)).containsExactly(0L, convertToCash(1_200_000));
    }

    @Test
    void insurancePaymentForAnEarlierDeficitIsNoGain() {
        leaveHaltedPosition(79);
        createTrader(A, 1000);
        createTrader(C, 50_000);
        executeTrade(A, C, 100, 79);
        driver.administerExchange(Commands.encodeSettleMarket(2, 10_000));
        while (getCash(LAST) < 0) {
            driver.executeInputs();
        }
        driver.depositCash(LAST, convertToCash(5000));
        reportPrice(1, 59);
        driver.drainPendingWork();
        assertThat(Stream.of(LAST, C).map(this::getCash)).containsExactly(convertToCash(5000), convertToCash(51_000));
    }

    @Test
    void accountUnderItsMarginKeepsTheEquityShareOfItsOtherPositions() {
        createTrader(LAST, 11_000);
        createTrader(B, 50_000);
        executeTrade(LAST, B, 1000, 100);
        executeTrade(2, LAST, B, 100, 100);
        placeOrder(B, Side.BUY, 1000, 89.38);
        driver.advanceTime(5000);
        reportPrice(1, 93);
        reportPrice(2, 100);
        assertThat(placeOrder(LAST, Side.SELL, 1000, 89.38).filledLots()).isZero();
        placeOrder(B, Side.BUY, 1000, 89.39);
        assertThat(placeOrder(LAST, Side.SELL, 1000, 89.39).filledLots()).isEqualTo(1000);
    }

    /** No move after the first scan is large enough to begin a hold, and the next scan reaches the account last. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closeUnderTheMarginHoldsTheGainsOfTheNextSmallMove(boolean isMaker) {
        createTrader(LAST, 2100);
        createTrader(B, 50_000);
        createTrader(C, 50_000);
        executeTrade(LAST, B, 200, 100);
        executeTrade(2, LAST, C, 10, 100);
        reportPrice(1, 94.5);
        driver.drainPendingWork();
        reportPrice(1, 92.7);
        placeOrder(isMaker ? LAST : B, isMaker ? Side.SELL : Side.BUY, 200, 89.7);
        assertThat(placeOrder(isMaker ? B : LAST, isMaker ? Side.BUY : Side.SELL, 200, 89.7)
                        .filledLots())
                .isEqualTo(200);
        reportPrice(2, 98.1);

        assertThat(driver.queryAccount(C).withdrawable()).isEqualTo(convertToCash(50_000 - 98.1));
    }

    private void checkCoverAndSettleMarket() {
        assertThat(getCash(FUND)).as("cover of the deficit during the halt").isEqualTo(convertToCash(10_000));
        settleMarketWithoutWithdrawableFund();
    }

    private void settleMarketWithoutWithdrawableFund() {
        driver.administerExchange(Commands.encodeSettleMarket(2, 10_000));
        while (executor.hasPendingWork()) {
            assertThat(driver.queryAccount(FUND).withdrawable()).isZero();
            driver.executeInputs();
        }
        assertThat(getCash(LAST)).isZero();
    }

    /** Leaves LAST with 10,000 lots in the halted market 2, and the equity that remains after market 1 moves. */
    private void leaveHaltedPosition(double price) {
        createTrader(LAST, 200_000);
        createTrader(B, 1_000_000);
        executeTrade(LAST, B, 10_000, 100);
        executeTrade(2, LAST, B, 10_000, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        reportPrice(1, price);
        driver.drainPendingWork();
    }
}
