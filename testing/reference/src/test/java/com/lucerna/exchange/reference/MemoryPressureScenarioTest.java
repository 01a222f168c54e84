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
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
    void newDeadManSwitchOfOneMarketNeedsAnOpenOrder() {
        EncodedMessage marketSwitch = Commands.encodeDeadManSwitch(1, 60_000);

        assertThat(sendUnderPressure(A, List.of(marketSwitch))).containsExactly(ResultCode.OK);
        assertThat(sendUnderPressure(B, List.of(marketSwitch, Commands.encodeDeadManSwitch(0, 60_000))))
                .containsExactly(ResultCode.LIMIT_EXCEEDED, ResultCode.OK);
        assertThat(driver.sendCommand(B, marketSwitch).code()).isEqualTo(ResultCode.OK);
        assertThat(sendUnderPressure(B, List.of(marketSwitch, Commands.encodeDeadManSwitch(1, 0))))
                .containsExactly(ResultCode.OK, ResultCode.OK);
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
    void rejectionOfAWebOrderIsKeptForTenMinutes() {
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        OrderRequest order = createOrder(Side.BUY, 1, 90);
        order.clientOrderId = "rejected";
        List<EncodedMessage> commands = List.of(order.encodeCommand());
        assertThat(sendUnderPressure(A, commands)).containsOnly(ResultCode.LIMIT_EXCEEDED);

        IntStream.range(0, 599).forEach(_ -> driver.advanceTime(1_000));
        assertThat(sendCommands(A, 1, commands::get)).containsOnly(ResultCode.LIMIT_EXCEEDED);
        driver.advanceTime(1_000);
        assertThat(sendCommands(A, 1, commands::get)).containsOnly(ResultCode.OK);
    }

    @Test
    void rejectionThatCannotBeKeptIsARefusal() {
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        Consumer<OrderRequest> setResting = order -> order.timeInForce = TimeInForce.GTC;
        assertThat(sendWebOrders(A, 0, 256, setResting)).containsOnly(ResultCode.LIMIT_EXCEEDED);

        assertThat(sendWebOrders(A, 256, 1, setResting)).containsOnly(ResultCode.NOT_EXECUTED);
        assertThat(sendWebOrders(A, 0, 1, setResting)).containsOnly(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendWebOrders(A, 257, 1, _ -> {})).containsOnly(ResultCode.OK);
        assertThat(sendCommands(A, 1, _ -> encodeWebOrder(256, setResting))).containsOnly(ResultCode.OK);
    }

    @Test
    void accountThatHasClosed256WebOrdersUnderPressureIsRefusedUntilTheyAreForgotten() {
        List.of(A, B).forEach(keyId -> driver.logInKey(keyId, Limits.FIRST_WEB_SLOT, false));
        assertThat(sendCommands(A, 300, index -> encodeWebOrder(-1 - index, _ -> {})))
                .containsOnly(ResultCode.OK);
        assertThat(sendWebOrders(A, 0, 256, _ -> {})).containsOnly(ResultCode.OK);

        assertThat(sendWebOrders(A, 255, 2, _ -> {}))
                .containsExactly(ResultCode.DUPLICATE_CLIENT_ORDER_ID, ResultCode.NOT_EXECUTED);
        assertThat(sendWebOrders(B, 256, 1, _ -> {})).containsOnly(ResultCode.OK);
        assertThat(sendCommands(A, 1, _ -> encodeWebOrder(257, _ -> {}))).containsOnly(ResultCode.OK);
        IntStream.range(0, 600).forEach(_ -> driver.advanceTime(1_000));
        assertThat(sendWebOrders(A, 256, 1, _ -> {})).containsOnly(ResultCode.OK);
    }

    @Test
    void webOrdersThatCanReduceAPositionHaveAHigherLimit() {
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        Consumer<OrderRequest> setClosing = order -> {
            order.side = Side.SELL;
            order.priceTicks = convertToTicks(101);
            order.isReduceOnly = true;
        };
        assertThat(sendWebOrders(A, 0, 256, _ -> {})).containsOnly(ResultCode.OK);

        assertThat(sendWebOrders(A, 256, 1, order -> order.isReduceOnly = true)).containsOnly(ResultCode.NOT_EXECUTED);
        for (int firstIndex = 256; firstIndex < 1_024; firstIndex += 256) {
            assertThat(sendWebOrders(A, firstIndex, 256, setClosing)).containsOnly(ResultCode.OK);
        }
        assertThat(sendWebOrders(A, 1_024, 1, setClosing)).containsOnly(ResultCode.NOT_EXECUTED);
    }

    @Test
    void returnToRulesVersion3ForgetsWhichWebOrdersWerePlacedUnderPressure() {
        driver.logInKey(B, Limits.FIRST_WEB_SLOT, false);
        assertThat(sendWebOrders(B, -1, 1, order -> order.timeInForce = TimeInForce.GTC))
                .containsOnly(ResultCode.OK);
        assertThat(sendWebOrders(B, 0, 256, _ -> {})).containsOnly(ResultCode.OK);

        executor.setRulesVersion(3);
        driver.sendCommand(B, Commands.encodeCancel(0, "id-1"));
        executor.setRulesVersion(4);

        assertThat(sendWebOrders(B, 256, 256, _ -> {})).containsOnly(ResultCode.OK);
    }

    /** Sends orders under pressure that close at once unless {@code setOptions} changes them. */
    private List<ResultCode> sendWebOrders(
            int accountId, int firstIndex, int orderCount, Consumer<OrderRequest> setOptions) {
        return sendUnderPressure(
                accountId,
                IntStream.range(firstIndex, firstIndex + orderCount)
                        .mapToObj(index -> encodeWebOrder(index, setOptions))
                        .toList());
    }

    private static EncodedMessage encodeWebOrder(int index, Consumer<OrderRequest> setOptions) {
        OrderRequest order = createOrder(Side.BUY, 1, 90);
        order.timeInForce = TimeInForce.IOC;
        order.clientOrderId = "id" + index;
        setOptions.accept(order);
        return order.encodeCommand();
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
