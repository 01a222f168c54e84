package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers run on the logged steady time, which includes a suspension and ignores a step of the wall clocks. */
final class SteadyTimeScenarioTest extends ClockStepScenarios {
    @BeforeEach
    void logSteadyTime() {
        driver.shiftSteadyTime(0);
    }

    @Override
    void confirmStep(long stepMs) {
        driver.shiftSteadyTime(-stepMs);
        super.confirmStep(stepMs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadManSwitchIgnoresAStepThatGrowsByUnderAQuarter(boolean isUndone) {
        placeGuardedBid(1);
        startStep(20 * HOUR_MS);
        startStep(22 * HOUR_MS);
        confirmStep(isUndone ? 0 : 22 * HOUR_MS);

        assertDeadManSwitchFiresAfter(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void guardedOrderTradesDuringAStep(int marketId) {
        placeGuardedBid(marketId);
        startStep(HOUR_MS);

        assertThat(sellAtOnce(1)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 700, HOUR_MS})
    void suspensionFiresTheSwitchBeforeARefreshOrATrade(long stepMs) {
        startStep(stepMs);
        placeGuardedBid(1);
        driver.setTimeMs(driver.getTimeMs() + HOUR_MS);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(1, 20_000));

        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
        assertThat(sellAtOnce(1)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"600, true", "600, false", "3600000, true", "3600000, false"})
    void disconnectTimerKeepsItsDeadlineThroughAStep(long stepMs, boolean isUndone) {
        placeBidAndDisconnect();
        startStep(stepMs);
        driver.advanceTime(300);
        confirmStep(isUndone ? 0 : stepMs);
        driver.advanceTime(449);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @ParameterizedTest
    @CsvSource({"749, true, 1@100 1@98 |", "749, false, 1@100 1@98 |", "750, true, 1@98 |", "750, false, 1@98 |"})
    void loginDuringAStepSavesTheOrdersOnlyWithinTheGracePeriod(long absenceMs, boolean isUndone, String expectedBook) {
        placeBidAndDisconnect();
        startStep(HOUR_MS);
        driver.setTimeMs(driver.getTimeMs() + absenceMs);
        driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 98);
        confirmStep(isUndone ? 0 : HOUR_MS);
        driver.advanceTimeWithoutOutage(1_000);

        assertThat(describeBook()).isEqualTo(expectedBook);
    }

    @ParameterizedTest
    @CsvSource({"3000, true", "3600000, true", "3600000, false"})
    void disconnectWithATimeFromBeforeTheStepKeepsItsGracePeriod(long stepMs, boolean isUndone) {
        LoginOutputDecoder login = driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 100);
        long disconnectTimeMs = driver.getSteadyTimeMs() - 80;
        startStep(stepMs);
        driver.executeInputs(Inputs.encodeTimedDisconnect(login.sessionId(), login.connectionId(), disconnectTimeMs));
        confirmStep(isUndone ? 0 : stepMs);
        driver.advanceTime(749);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @ParameterizedTest
    @CsvSource({"true, 100@93", "false, 100@94"})
    void liquidationPassesAWithheldOrderAndLeavesItOpen(boolean hasOtherBid, String expectedTrade) {
        createTrader(D, 1000);
        executeTrade(D, B, 100, 100);
        placeOrder(A, Side.BUY, 100, 94, order -> {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = driver.getTimeMs() + 1_000;
        });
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
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V3, RulesVersion.V4})
    void deadManSwitchKeepsItsRemainingTimeThroughAReturnToEarlierRules(int rulesVersion) {
        placeGuardedBid(1);
        confirmStep(HOUR_MS);
        driver.advanceTimeWithoutOutage(2_000);
        executor.setRulesVersion(rulesVersion);

        assertDeadManSwitchFiresAfter(8_000);
    }
}
