package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TimerScenarioTest extends ScenarioSupport {
    @Test
    void orderDoesNotTradeAfterItsDeadManDeadlineHoweverManyTimersAreDue() {
        List<Integer> makerIds = IntStream.range(100, 140).boxed().toList();
        driver.createTraders(makerIds, convertToCash(AMPLE_CASH));
        createAmpleTraders(B);
        makerIds.forEach(id -> driver.sendCommand(id, Commands.encodeDeadManSwitch(1, 10_000)));
        placeOrder(makerIds.getLast(), Side.BUY, 1, 100);
        driver.setTimeMs(driver.getTimeMs() + 15_000);

        assertThat(placeOrder(B, Side.SELL, 1, 100).filledLots()).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH);
    }

    @Test
    void loginAfterTheDisconnectGraceSavesNoOrderHoweverManyTimersAreDue() {
        createAmpleTraders(A, B);
        IntStream.rangeClosed(1, 40).forEach(slot -> driver.logInKey(B, slot, true));
        driver.logInKey(A, 1, true);
        placeOrder(A, Side.BUY, 1, 100);
        driver.executeInputs(Inputs.encodeShardLost(0));
        driver.setTimeMs(driver.getTimeMs() + 750);

        driver.logInKey(A, 1, true);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @Test
    void overdueDisconnectCancelsBeforeTheNextInput() {
        EncodedMessage disconnect = placeBidAndEncodeDisconnect(0);
        driver.setTimeMs(driver.getTimeMs() + 1_750);
        driver.executeInputs(
                disconnect,
                Inputs.encodeLogin(A, 0, true, 1_000, 1_000),
                driver.encodeNextRequests(
                        B, List.of(createOrder(Side.SELL, 1, 100).encodeCommand())));
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
        assertThat(getPositionLots(A)).isZero();
    }

    /** A login is delayed as the disconnect was, so a delay of up to a second does not shorten the grace period. */
    @ParameterizedTest
    @CsvSource({"-5000, 750", "0, 750", "1000, 750", "1700, 50"})
    void delayOfADisconnectBeyondOneSecondCountsTowardItsGracePeriod(long delayMs, long remainingMs) {
        EncodedMessage disconnect = placeBidAndEncodeDisconnect(-delayMs);
        driver.executeInputs(disconnect);
        driver.advanceTime(remainingMs - 1);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @Test
    void stepOfTheWallClocksDoesNotCountTowardTheDelayOfADisconnect() {
        EncodedMessage disconnect = placeBidAndEncodeDisconnect(0);
        EncodedMessage steadyTime = Inputs.encodeSteadyTime(driver.getTimeMs() + 100);
        driver.setTimeMs(driver.getTimeMs() + 4_000);
        driver.executeInputs(steadyTime, disconnect);
        assertThat(describeBook()).isEqualTo("1@100 |");
    }

    @Test
    void overdueDisconnectCancelsAfterALoginThatOvertookIt() {
        EncodedMessage disconnect = placeBidAndEncodeDisconnect(0);
        driver.setTimeMs(driver.getTimeMs() + 12_000);
        driver.executeInputs(
                Inputs.encodeSource(1),
                Inputs.encodeLogin(A, 0, true, 1_000, 1_000),
                Inputs.encodeSource(0),
                disconnect);
        driver.advanceTime(750);
        assertThat(describeBook()).as("the book after an absence of 12 s").isEqualTo("|");
    }

    @ParameterizedTest
    @CsvSource({"1749, 3000, 1@100 2@99 |", "1750, 3000, 2@99 |", "1750, 5000, 2@99 |", "1750, 5001, 1@100 2@99 |"})
    void lateDisconnectCancelsOnlyOrdersFromBeforeALoginAfterTheGracePeriod(
            long absenceMs, long sinceLoginMs, String expectedBook) {
        EncodedMessage disconnect = placeBidAndEncodeDisconnect(0);
        driver.setTimeMs(driver.getTimeMs() + absenceMs);
        driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 2, 99);
        driver.advanceTime(sinceLoginMs);

        driver.executeInputs(disconnect, disconnect);
        driver.drainPendingWork();
        assertThat(describeBook()).isEqualTo(expectedBook);
    }

    @ParameterizedTest
    @CsvSource({"-5, 750", "0, 750", "700, 50"})
    void timeSinceTheExitOfAShardCountsTowardTheGracePeriod(int elapsedMs, long remainingMs) {
        placeBidAndEncodeDisconnect(0);
        driver.executeInputs(Inputs.encodeTimedShardLost(0, elapsedMs));
        driver.advanceTime(remainingMs - 1);
        assertThat(describeBook()).isEqualTo("1@100 |");
        driver.advanceTime(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @ParameterizedTest
    @CsvSource({"false, 1749, 1@100 |", "false, 1750, |", "true, 1749, 1@100 |", "true, 1750, |"})
    void reportedAbsenceBeyondTheGracePeriodCancelsBeforeItsLogin(
            boolean isShardLost, int durationMs, String expectedBook) {
        placeBidAndEncodeDisconnect(0);
        driver.executeInputs(
                Inputs.encodeShardLost(isShardLost ? 0 : 1),
                Inputs.encodeAbsence(A, 0, 1_000, durationMs),
                Inputs.encodeLogin(A, 0, true, 1_000, 1_000));
        driver.advanceTime(1_000);
        assertThat(describeBook()).isEqualTo(expectedBook);
    }

    @Test
    void absenceCancelsNothingIfItIsStaleOrNamesNoSessionWithCancelOnDisconnect() {
        createAmpleTraders(A);
        long connectionNumber = driver.logInKey(A, 1, true).connectionNumber();
        LoginOutputDecoder loggedOut = driver.logInKey(A, 2, true);
        driver.executeInputs(Inputs.encodeDisconnect(loggedOut.sessionId(), loggedOut.connectionId(), true));
        driver.logInKey(A, 3, false);
        placeOrder(A, Side.BUY, 1, 100);

        driver.executeInputs(
                Inputs.encodeAbsence(A, 1, connectionNumber, 9_000),
                Inputs.encodeAbsence(A, 2, 1_000, 9_000),
                Inputs.encodeAbsence(A, 3, 1_000, 9_000),
                Inputs.encodeAbsence(A, 4, 1_000, 9_000),
                Inputs.encodeAbsence(-1, 1, 1_000, 9_000));
        executor.setRulesVersion(RulesVersion.V4);
        driver.executeInputs(Inputs.encodeAbsence(A, 1, 1_000, 9_000));
        driver.advanceTime(1_000);
        assertThat(describeBook()).isEqualTo("1@100 |");
    }

    private EncodedMessage placeBidAndEncodeDisconnect(long offsetMs) {
        createAmpleTraders(A, B);
        LoginOutputDecoder login = driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 100);
        return Inputs.encodeTimedDisconnect(login.sessionId(), login.connectionId(), driver.getTimeMs() + offsetMs);
    }
}
