package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class MassCancelOnceTest extends ScenarioSupport {
    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B);
    }

    @ParameterizedTest
    @EnumSource(names = {"CROSS", "ISOLATED"})
    void lateRepeatCountsTheOpenOrdersAndCancelsNone(MarginMode mode) {
        driver.sendCommand(A, Commands.encodeMarginMode(1, mode));
        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("OK 0");
        assertThat(sendCancel(A, 7, 0, true, false)).isEqualTo("ALREADY_EXISTS 0");
        placeOrder(A, Side.BUY, 1, 99);
        placeOrder(A, Side.SELL, 1, 101);
        placeSellStop(A, 1, 90);

        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("ALREADY_EXISTS 3");
        assertThat(sendCancel(A, 7, 0, true, false)).isEqualTo("ALREADY_EXISTS 2");
        assertThat(sendCancel(A, 8, 0, true, false)).isEqualTo("OK 2");
        assertThat(sendCancel(A, 8, 0, false, false)).isEqualTo("ALREADY_EXISTS 1");
    }

    @Test
    void repeatExecutesUpToItsDeadline() {
        long deadlineMs = driver.getTimeMs() + 250;
        sendCancel(A, 7, deadlineMs, false, false);
        placeOrder(A, Side.BUY, 1, 99);
        driver.advanceTime(deadlineMs - driver.getTimeMs());
        assertThat(sendCancel(A, 7, deadlineMs, false, false)).isEqualTo("OK 1");

        driver.advanceTime(1);

        assertThat(sendCancel(A, 7, deadlineMs, false, false)).isEqualTo("ALREADY_EXISTS 0");
    }

    @Test
    void dryRunKeepsTheCallIdForItsAccountAndTenMinutes() {
        placeOrder(A, Side.BUY, 1, 99);

        assertThat(sendCancel(A, 7, 0, false, true)).isEqualTo("OK 1");
        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("ALREADY_EXISTS 1");
        assertThat(sendCancel(B, 7, 0, false, false)).isEqualTo("OK 0");
        for (int second = 0; second < 600; second++) {
            driver.advanceTime(1_000);
        }
        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("OK 1");
    }

    @Test
    void lateRepeatNamesTheLastOrderIdBeforeTheFirstCommand() {
        long orderId = placeSellStop(A, 1, 90).orderId();
        sendCancel(A, 7, 0, false, true);
        assertThat(placeSellStop(A, 1, 90).orderId()).isGreaterThan(orderId);

        ResultDecoder result = driver.sendCommand(A, QuoteMessages.encodeCancelOnce(7, 0, 1, false, true));

        assertThat(result.orderId()).isEqualTo(orderId);
    }

    @Test
    void callIdSurvivesAReturnToRulesVersion5() {
        sendCancel(A, 7, 0, false, false);
        executor.setRulesVersion(RulesVersion.V5);
        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("MALFORMED 0");

        executor.setRulesVersion(RulesVersion.V6);

        assertThat(sendCancel(A, 7, 0, false, false)).isEqualTo("ALREADY_EXISTS 0");
    }

    /** Returns the result's code and value. */
    private String sendCancel(
            int accountId, long callId, long repeatDeadlineMs, boolean sparesStops, boolean isDryRun) {
        ResultDecoder result = driver.sendCommand(
                accountId, QuoteMessages.encodeCancelOnce(callId, repeatDeadlineMs, 1, sparesStops, isDryRun));
        return result.code() + " " + result.value();
    }
}
