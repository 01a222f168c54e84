package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While the leader reports memory pressure, only accounts with few open orders get more. Account A has 16. */
final class MemoryPressureScenarioTest extends ScenarioSupport {
    @BeforeEach
    void placeOrders() {
        createAmpleTraders(A, B);
        executeTrade(A, B, 10, 100);
        sendCommands(A, 16, _ -> createOrder(Side.BUY, 2, 90).encodeCommand());
    }

    @Test
    void accountWithManyOrdersGetsNoMoreInThatBatchOnly() {
        OrderRequest stop = createOrder(Side.SELL, 1, 90);
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(95);
        List<EncodedMessage> commands = List.of(
                createOrder(Side.BUY, 1, 90).encodeCommand(),
                stop.encodeCommand(),
                Commands.encodeAmend(3, "", 0, convertToTicks(80)));

        assertThat(sendUnderPressure(A, commands)).containsOnly(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendUnderPressure(B, commands.subList(0, 2))).containsOnly(ResultCode.OK);
        assertThat(sendCommands(A, commands.size(), commands::get)).containsOnly(ResultCode.OK);
    }

    @Test
    void accountWithManyOrdersStillTradesReducesAndWithdraws() {
        OrderRequest immediate = createOrder(Side.BUY, 1, 100);
        immediate.timeInForce = TimeInForce.IOC;
        OrderRequest close = createOrder(Side.SELL, 1, 110);
        close.isReduceOnly = true;
        OrderRequest stop = createOrder(Side.SELL, 1, 90);
        stop.isReduceOnly = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(95);

        assertThat(sendUnderPressure(
                        A,
                        List.of(
                                immediate.encodeCommand(),
                                close.encodeCommand(),
                                stop.encodeCommand(),
                                Commands.encodeAmend(3, "", 1, 0),
                                Commands.encodeCancel(4, ""),
                                Commands.encodeWithdraw(1))))
                .containsOnly(ResultCode.OK);
    }

    @Test
    void reduceOnlyOrdersAreExemptOnlyForAPositionAndFourOfAKind() {
        OrderRequest close = createOrder(Side.SELL, 1, 110);
        close.isReduceOnly = true;
        OrderRequest stop = createOrder(Side.BUY, 1, 90);
        stop.isReduceOnly = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(95);
        assertThat(sendUnderPressure(A, List.of(stop.encodeCommand()))).containsOnly(ResultCode.LIMIT_EXCEEDED);

        for (OrderRequest order : List.of(close, stop)) {
            order.side = Side.SELL;
            assertThat(sendUnderPressure(A, Collections.nCopies(4, order.encodeCommand())))
                    .containsOnly(ResultCode.OK);
            assertThat(sendUnderPressure(A, List.of(order.encodeCommand()))).containsOnly(ResultCode.LIMIT_EXCEEDED);
        }
    }

    @Test
    void rejectionOfAWebOrderIsKeptForOnlyAMinute() {
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        OrderRequest order = createOrder(Side.BUY, 1, 90);
        order.clientOrderId = "rejected";
        List<EncodedMessage> commands = List.of(order.encodeCommand());
        assertThat(sendUnderPressure(A, commands)).containsOnly(ResultCode.LIMIT_EXCEEDED);

        driver.advanceTimeWithoutOutage(59_500);
        assertThat(sendCommands(A, 1, commands::get)).containsOnly(ResultCode.LIMIT_EXCEEDED);
        driver.advanceTime(500);
        assertThat(sendCommands(A, 1, commands::get)).containsOnly(ResultCode.OK);
    }

    private List<ResultCode> sendUnderPressure(int accountId, List<EncodedMessage> commands) {
        return Output.selectMessages(
                        driver.executeInputs(
                                Inputs.encodeMemoryPressure(), driver.encodeNextRequests(accountId, commands)),
                        ResultDecoder.class)
                .stream()
                .map(ResultDecoder::code)
                .toList();
    }
}
