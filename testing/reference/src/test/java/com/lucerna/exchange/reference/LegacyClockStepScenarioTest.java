package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under rules version 4, a forward step counts toward timers unless it is undone. */
final class LegacyClockStepScenarioTest extends ClockStepScenarios {
    @BeforeEach
    void setRulesVersion() {
        executor.setRulesVersion(RulesVersion.V4);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_000, HOUR_MS})
    void deadManSwitchKeepsItsRemainingTimeThroughAnUpgrade(long stepMs) {
        placeGuardedBid(1);
        startStep(stepMs);
        driver.advanceTimeWithoutOutage(2_000);
        executor.setRulesVersion(RulesVersion.V5);
        driver.shiftSteadyTime(stepMs);

        assertDeadManSwitchFiresAfter(8_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {700, HOUR_MS})
    void suspensionDuringAStepFiresASwitchThatWasArmedInThatStep(long stepMs) {
        startStep(stepMs);
        placeGuardedBid(1);
        startStep(stepMs + HOUR_MS);
        assertThat(sellAtOnce(1)).isZero();
        driver.setClockOffsets(0, 0);
        driver.advanceTime(stepMs + HOUR_MS);
        assertThat(takeCancelReasons()).contains(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void stepThatGrowsAndIsConfirmedFiresTheDeadManSwitch() {
        placeGuardedBid(1);
        startStep(HOUR_MS);
        startStep(2 * HOUR_MS);
        assertThat(sellAtOnce(1)).isZero();
        driver.setClockOffsets(0, 0);
        driver.advanceTime(2 * HOUR_MS);
        assertThat(takeCancelReasons()).contains(OrderReason.DEAD_MAN_SWITCH);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refreshedOrderTradesOnlyOnceTheStepIsUndone(int marketId) {
        placeGuardedBid(marketId);
        startStep(HOUR_MS);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(marketId, 10_000));
        assertThat(sellAtOnce(1)).isZero();
        undoStep();
        assertThat(sellAtOnce(1)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "1, false"})
    void confirmedStepCancelsOnlyTheOrdersThatPrecedeTheDeadline(int marketId, boolean isRefreshed) {
        placeGuardedBid(marketId);
        startStep(HOUR_MS);
        if (isRefreshed) {
            driver.sendCommand(A, Commands.encodeDeadManSwitch(marketId, 20_000));
        }
        placeOrder(A, Side.BUY, 2, 99);
        sellAtOnce(1);
        assertThat(takeTrades()).containsExactly("1@99");

        driver.setClockOffsets(0, 0);
        driver.advanceTime(HOUR_MS);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
        driver.advanceTimeWithoutOutage(19_999);
        assertThat(describeBook()).isEqualTo("1@99 |");
        driver.advanceTime(1);
        assertThat(describeBook()).isEqualTo(isRefreshed ? "|" : "1@99 |");
    }

    @Test
    void returnToRulesVersion3CancelsSuspendedOrders() {
        placeGuardedBid(1);
        startStep(HOUR_MS);
        executor.setRulesVersion(RulesVersion.V3);
        assertThat(sellAtOnce(1)).isZero();
        assertThat(takeCancelReasons()).contains(OrderReason.DEAD_MAN_SWITCH);
    }

    @ParameterizedTest
    @CsvSource({"true, 100@93", "false, 100@94"})
    void liquidationPassesASuspendedOrderAndLeavesItOpen(boolean hasOtherBid, String expectedTrade) {
        createTrader(D, 1000);
        executeTrade(D, B, 100, 100);
        placeOrder(A, Side.BUY, 100, 94);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(1, 1_000));
        placeOrder(C, Side.BUY, 100, hasOtherBid ? 93 : 80);
        startStep(3_000);
        driver.takeOutputs();
        reportPrice(1, 94);
        driver.drainPendingWork();
        assertThat(takeTrades()).containsExactly(expectedTrade);
        undoStep();
        assertThat(describeBook()).startsWith("100@94");
    }

    @ParameterizedTest
    @ValueSource(longs = {600, HOUR_MS})
    void disconnectTimerKeepsItsDeadlineThroughAStepThatIsUndone(long stepMs) {
        placeBidAndDisconnect();
        startStep(stepMs);
        driver.advanceTime(300);
        assertThat(sellAtOnce(1)).isZero();
        undoStep();
        driver.advanceTime(449);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).contains(OrderReason.DISCONNECT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loginDuringAStepSavesTheOrdersOnlyIfTheStepIsUndone(boolean isUndone) {
        placeBidAndDisconnect();
        startStep(HOUR_MS);
        driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 98);
        driver.setClockOffsets(0, 0);
        driver.advanceTime(isUndone ? 0 : HOUR_MS);
        driver.advanceTimeWithoutOutage(1_000);
        assertThat(describeBook()).isEqualTo(isUndone ? "1@100 1@98 |" : "1@98 |");
        assertThat(takeCancelReasons()).isEqualTo(isUndone ? List.of() : List.of(OrderReason.DISCONNECT));
    }

    @ParameterizedTest
    @CsvSource({"3000, true", "3600000, true", "3600000, false"})
    void disconnectWithATimeFromBeforeTheStepIsDecidedWithIt(long stepMs, boolean isUndone) {
        LoginOutputDecoder login = driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 100);
        startStep(stepMs);
        driver.executeInputs(
                Inputs.encodeTimedDisconnect(login.sessionId(), login.connectionId(), driver.getTimeMs() - 80));
        assertThat(sellAtOnce(1)).isZero();
        driver.advanceTime(749);
        driver.logInKey(A, true);
        driver.setClockOffsets(0, 0);
        driver.advanceTime(isUndone ? 0 : stepMs);
        assertThat(describeBook()).isEqualTo(isUndone ? "1@100 |" : "|");
    }
}
