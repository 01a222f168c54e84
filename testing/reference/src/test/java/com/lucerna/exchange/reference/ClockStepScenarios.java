package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenarios with an unconfirmed step of the wall clocks that have one outcome under rules versions 4 and 5. */
abstract class ClockStepScenarios extends ScenarioSupport {
    static final long HOUR_MS = 3_600_000;

    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B, C);
    }

    @Test
    void takerPassesAGoodTillDateOrderAndLeavesItOpen() {
        placeOrder(A, Side.BUY, 1, 100, order -> {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = driver.getTimeMs() + 60_000;
        });
        placeOrder(C, Side.BUY, 1, 99);
        startStep(HOUR_MS);
        sellAtOnce(2);
        assertThat(takeTrades()).containsExactly("1@99");

        undoStep();
        sellAtOnce(1);
        assertThat(takeTrades()).containsExactly("1@100");
    }

    @ParameterizedTest
    @CsvSource({"3600000, 0", "3600000, 1", "9000, 1", "3000, 1"})
    void deadManSwitchKeepsItsDeadlineThroughAStepThatIsUndone(long stepMs, int marketId) {
        placeGuardedBid(marketId);
        startStep(stepMs);
        driver.advanceTimeWithoutOutage(1_500);
        driver.setTimeMs(driver.getTimeMs() + 500);
        undoStep();

        driver.advanceTimeWithoutOutage(7_999);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void deadManSwitchSurvivesAnInexactCorrectionOfAStep() {
        placeGuardedBid(1);
        startStep(HOUR_MS);
        driver.setClockOffsets(0, 700);
        driver.executeInputs();

        assertThat(takeCancelReasons()).as("reasons of the cancels").isEmpty();
    }

    @Test
    void deadManSwitchSurvivesACorrectionInSeveralParts() {
        placeGuardedBid(1);
        startStep(HOUR_MS);
        for (long errorMs : new long[] {HOUR_MS / 2, HOUR_MS / 4, 0}) {
            driver.setClockOffsets(0, errorMs);
            driver.executeInputs();
        }

        assertThat(takeCancelReasons()).isEmpty();
    }

    /** Each of {@code errorsS} is the next error of the clocks in seconds. */
    @ParameterizedTest(name = "errorsS={0}")
    @ValueSource(strings = {"1 3600", "500 400 300", "500 700", "3600 -3600", "3600 1"})
    void deadManSwitchKeepsItsDeadlineThroughAStepThatChanges(String errorsS) {
        placeGuardedBid(1);
        for (String errorS : errorsS.split(" ", -1)) {
            long errorMs = 1_000 * Long.parseLong(errorS);
            driver.setClockOffsets(Math.min(0, errorMs), Math.max(0, errorMs));
            driver.executeInputs();
        }
        undoStep();

        assertDeadManSwitchFiresAfter(10_000);
    }

    @ParameterizedTest
    @CsvSource({"400000, true", "400000, false", "7200000, true"})
    void deadManSwitchArmedDuringAStepIgnoresItsNewSize(long nextStepMs, boolean isUndone) {
        startStep(HOUR_MS);
        placeGuardedBid(1);
        startStep(nextStepMs);
        confirmStep(isUndone ? 0 : nextStepMs);

        assertDeadManSwitchFiresAfter(10_000);
    }

    @Test
    void disconnectDuringAStepIgnoresItsNewSize() {
        startStep(HOUR_MS);
        placeBidAndDisconnect();
        startStep(400_000);
        confirmStep(400_000);
        driver.advanceTime(749);
        assertThat(takeCancelReasons()).isEmpty();
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    void assertDeadManSwitchFiresAfter(long durationMs) {
        driver.advanceTimeWithoutOutage(durationMs - 1);
        assertThat(takeCancelReasons()).isEmpty();
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void deadManSwitchFiresOnTimeWhileTheStepLasts() {
        placeGuardedBid(1);
        startStep(HOUR_MS);
        driver.advanceTimeWithoutOutage(9_999);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void smallBackwardMoveOfTheClocksTakesNoTime() {
        placeGuardedBid(1);
        driver.setClockOffsets(-900, -900);
        driver.advanceTimeWithoutOutage(0);
        driver.advanceTimeWithoutOutage(9_999);
        assertThat(describeBook()).isEqualTo("1@100 |");
    }

    @Test
    void suspendedStopOrderOutlivesItsTrigger() {
        executeTrade(A, B, 1, 100);
        placeOrder(C, Side.BUY, 1, 98);
        placeSellStop(A, 1, 99);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(1, 10_000));
        startStep(HOUR_MS);
        reportPrice(1, 98);
        undoStep();
        assertThat(getPositionLots(A)).as("lots after the step is undone").isZero();
    }

    @Test
    void withheldStopOrdersHoldBackNoOtherTrigger() {
        executeTrade(A, B, 1, 100);
        executeTrade(C, B, 1, 100);
        placeOrder(B, Side.BUY, 2, 98);
        for (int index = 0; index < 40; index++) {
            placeOrder(A, Side.SELL, 1, 98, order -> {
                order.isReduceOnly = true;
                order.timeInForce = TimeInForce.GTD;
                order.expireTimeMs = driver.getTimeMs() + 60_000;
                order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
                order.triggerPriceTicks = convertToTicks(99.5);
            });
        }
        placeSellStop(C, 1, 99);
        startStep(HOUR_MS);
        reportPrice(1, 98);
        assertThat(List.of(getPositionLots(A), getPositionLots(C))).containsExactly(1L, 0L);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(40);
        assertThat(executor.hasPendingWork()).isFalse();
        undoStep();
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void disconnectDuringAStepCancelsOnTime() {
        startStep(HOUR_MS);
        placeBidAndDisconnect();
        driver.advanceTime(750);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    void placeBidAndDisconnect() {
        LoginOutputDecoder login = driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 100);
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
    }

    void placeGuardedBid(int marketId) {
        placeOrder(A, Side.BUY, 1, 100);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(marketId, 10_000));
    }

    void startStep(long stepMs) {
        driver.setClockOffsets(0, stepMs);
        driver.executeInputs();
    }

    void confirmStep(long stepMs) {
        driver.setClockOffsets(0, 0);
        driver.advanceTime(stepMs);
    }

    void undoStep() {
        driver.setClockOffsets(0, 0);
        driver.executeInputs();
    }

    long sellAtOnce(long lots) {
        return placeOrder(B, Side.SELL, lots, 99, order -> order.timeInForce = TimeInForce.IOC)
                .filledLots();
    }
}
