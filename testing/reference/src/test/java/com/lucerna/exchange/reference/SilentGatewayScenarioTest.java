package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A is a maker with cancel-on-disconnect, and C one without. Every session is on gateway 0. */
final class SilentGatewayScenarioTest extends ScenarioSupport {
    private static final int SECOND_KEY = 20;

    @BeforeEach
    void placeAsks() {
        createAmpleTraders(A, B, C);
        driver.administerExchange(Commands.encodeIssueKey(SECOND_KEY, A, ExchangeDriver.TRADER_SCOPES));
        driver.logInKey(A, true);
        driver.logInKey(SECOND_KEY, false);
        placeOrder(SECOND_KEY, Side.SELL, 1, 101);
        placeOrder(C, Side.SELL, 1, 103);
    }

    @Test
    void onlyTheOrdersThatATakerReachesAreCancelled() {
        placeOrder(A, Side.SELL, 1, 104);
        driver.takeOutputs();

        sendDuringSilence(0, 750, createOrder(Side.BUY, 1, 104));

        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
        assertThat(List.of(getPositionLots(A), getPositionLots(C))).containsExactly(0L, -1L);
        placeOrder(B, Side.BUY, 1, 104);
        assertThat(getPositionLots(A)).as("the position after the silence").isEqualTo(-1);
    }

    @ParameterizedTest(name = "gatewayIndex={0} durationMs={1}")
    @CsvSource({"0, 749", "1, 750", "8, 750"})
    void ordersTradeWithinTheGracePeriodAndThroughOtherGateways(int gatewayIndex, int durationMs) {
        sendDuringSilence(gatewayIndex, durationMs, createOrder(Side.BUY, 1, 104));

        assertThat(getPositionLots(A)).isEqualTo(-1);
    }

    @ParameterizedTest(name = "durationMs={0} newGraceMs={1}")
    @CsvSource({"749, 500, -1", "750, 1000, 0"})
    void gracePeriodAtTheInputAppliesToTheWholeBatch(int durationMs, int newGraceMs, long expectedLots) {
        EncodedMessage setGrace =
                EncodedMessage.encodeMessage(new SetDisconnectGraceEncoder(), command -> command.graceMs(newGraceMs));
        EncodedMessage administration = Commands.encodeAdminister(
                driver.queryExchange().adminSequence() + 1, EncodedMessage.joinList(List.of(setGrace)));

        driver.executeInputs(
                Inputs.encodeSilentGateway(0, durationMs),
                driver.encodeNextRequests(Limits.ADMIN_KEY_ID, List.of(administration)),
                driver.encodeNextRequests(
                        B, List.of(createOrder(Side.BUY, 1, 104).encodeCommand())));

        assertThat(takeMessages(ResultDecoder.class)).allMatch(result -> result.code() == ResultCode.OK);
        assertThat(getPositionLots(A)).isEqualTo(expectedLots);
    }

    @Test
    void sessionScopeSparesTheOrdersOfOtherSessions() {
        driver.sendCommand(A, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
        placeOrder(A, Side.SELL, 1, 102);
        driver.takeOutputs();

        sendDuringSilence(0, 750, createOrder(Side.BUY, 2, 104));

        assertThat(takeTrades()).containsExactly("1@101", "1@103");
    }

    @Test
    void fillOrKillCountsNoCoveredOrder() {
        OrderRequest order = createOrder(Side.BUY, 2, 104);
        order.timeInForce = TimeInForce.FOK;

        sendDuringSilence(0, 750, order);

        assertThat(getPositionLots(B)).isZero();
        assertThat(describeBook()).isEqualTo("| 1@101 1@103");
    }

    @ParameterizedTest(name = "isReduceOnly={0}")
    @CsvSource({"false, 2", "true, 1"})
    void onlyAReducingStopFires(boolean isReduceOnly, long expectedLots) {
        executeTrade(A, B, 2, 100);
        placeOrder(C, Side.BUY, 1, 98);
        placeOrder(C, Side.BUY, 1, 99);
        placeOrder(A, Side.SELL, 1, 98, order -> {
            order.isReduceOnly = isReduceOnly;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(99.5);
        });

        driver.executeInputs(
                Inputs.encodeSilentGateway(0, 750),
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, convertToTicks(98))))));

        assertThat(getPositionLots(A)).isEqualTo(expectedLots);
        assertThat(driver.queryAccount(A).openOrderCount()).as("the ask alone").isEqualTo(1);
    }

    private void sendDuringSilence(int gatewayIndex, int durationMs, OrderRequest order) {
        driver.executeInputs(
                Inputs.encodeSilentGateway(gatewayIndex, durationMs),
                driver.encodeNextRequests(B, List.of(order.encodeCommand())));
    }
}
