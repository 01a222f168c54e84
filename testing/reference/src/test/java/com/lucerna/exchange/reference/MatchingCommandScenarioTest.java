package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cancels and amends that state the terms which they expect of the order. */
final class MatchingCommandScenarioTest extends ScenarioSupport {
    @BeforeEach
    void placeOrders() {
        createAmpleTraders(A, B);
        placeOrder(A, Side.BUY, 5, 99, order -> order.clientOrderId = "plain");
        placeOrder(A, Side.BUY, 5, 97, order -> {
            order.clientOrderId = "stop";
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(101);
        });
    }

    @Test
    void cancelsOnlyAnOrderOfTheExpectedMarketAndKind() {
        assertThat(sendCancel(A, "plain", 2, Flag.NO)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendCancel(A, "plain", 1, Flag.YES)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendCancel(A, "plain", 1, Flag.NULL_VAL)).isEqualTo(ResultCode.MALFORMED);
        assertThat(sendCancel(B, "plain", 2, Flag.NO)).isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(describeBook()).isEqualTo("5@99 |");

        assertThat(sendCancel(A, "stop", 0, Flag.YES)).isEqualTo(ResultCode.OK);
        assertThat(sendCancel(A, "plain", 1, Flag.NO)).isEqualTo(ResultCode.OK);
        assertThat(sendCancel(A, "plain", 2, Flag.NO)).isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(describeBook()).isEqualTo("|");
    }

    @Test
    void amendsOnlyAnOrderOfTheExpectedMarketSideAndTrigger() {
        assertThat(sendAmend("plain", 2, Side.BUY, 0)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendAmend("plain", 1, Side.SELL, 0)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendAmend("plain", 1, Side.BUY, 7)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendAmend("unknown", 1, Side.BUY, 0)).isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(describeBook()).isEqualTo("5@99 |");

        assertThat(sendAmend("plain", 1, Side.BUY, 0)).isEqualTo(ResultCode.OK);
        assertThat(describeBook()).isEqualTo("3@98 |");
    }

    @Test
    void triggeredOrderKeepsItsTrigger() {
        assertThat(sendAmend("stop", 1, Side.BUY, Limits.ANY_TRIGGER_PRICE)).isEqualTo(ResultCode.INVALID_TRIGGER);
        reportPrice(1, 102);
        driver.advanceTime(1_000);

        assertThat(sendAmend("stop", 1, Side.BUY, 0)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(sendAmend("stop", 1, Side.BUY, convertToTicks(101))).isEqualTo(ResultCode.OK);
        assertThat(sendAmend("stop", 1, Side.BUY, Limits.ANY_TRIGGER_PRICE)).isEqualTo(ResultCode.OK);
        assertThat(sendCancel(A, "stop", 1, Flag.YES)).isEqualTo(ResultCode.OK);
    }

    @Test
    void bothAreMalformedUnderRulesVersion3() {
        executor.setRulesVersion(3);

        assertThat(sendCancel(A, "plain", 1, Flag.NO)).isEqualTo(ResultCode.MALFORMED);
        assertThat(sendAmend("plain", 1, Side.BUY, 0)).isEqualTo(ResultCode.MALFORMED);
    }

    private ResultCode sendCancel(int accountId, String clientOrderId, int marketId, Flag requiresTrigger) {
        var command = EncodedMessage.encodeMessage(
                new CancelMatchingOrderEncoder(),
                cancel -> cancel.marketId(marketId)
                        .requiresTrigger(requiresTrigger)
                        .clientOrderId(clientOrderId));
        return driver.sendCommand(accountId, command).code();
    }

    private ResultCode sendAmend(String clientOrderId, int marketId, Side side, long triggerPriceTicks) {
        var command = EncodedMessage.encodeMessage(
                new AmendMatchingOrderEncoder(),
                amend -> amend.priceTicks(convertToTicks(98))
                        .quantityLots(3)
                        .marketId(marketId)
                        .side(side)
                        .triggerPriceTicks(triggerPriceTicks)
                        .clientOrderId(clientOrderId));
        return driver.sendCommand(A, command).code();
    }
}
