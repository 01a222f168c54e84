package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The terms of {@code PlaceStopOrder}. Account A starts long 10 from 100. */
final class PositionStopScenarioTest extends ScenarioSupport {

    @BeforeEach
    void openPosition() {
        createAmpleTraders(A, B, C);
        executeTrade(A, B, 10, 100);
    }

    @Test
    void oneExitClosesTheWholePositionAndTheOtherEndsInTheSameBatch() {
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition);
        placeExit(TriggerKind.MARK_AT_OR_ABOVE, 103, this::setClosePosition);
        executeTrade(A, B, 5, 100);
        placeOrder(C, Side.BUY, 100, 102);
        driver.takeOutputs();
        reportPrice(1, 103);
        assertThat(getPositionLots(A)).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.POSITION_CLOSED);
        assertThat(driver.queryAccount(A).openOrderCount()).isZero();
    }

    @Test
    void aStopWithAFillStillClosesTheWholePosition() {
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition);
        placeOrder(C, Side.BUY, 1, 95);
        reportPrice(1, 95);
        reportPrice(1, 100);
        executeTrade(A, B, 25, 100);
        assertThat(getPositionLots(A)).isEqualTo(34);
        placeOrder(C, Side.BUY, 100, 94);
        reportPrice(1, 94);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void aTiedStopOutlastsAPartialCloseButNotAFlip() {
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, order -> order.endsWithPosition = true);
        placeSellStop(A, 10, 95);
        executeTrade(B, A, 9, 100);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(2);
        executeTrade(B, A, 2, 100);
        assertThat(driver.queryAccount(A).openOrderCount())
                .as("the stop that is not tied")
                .isEqualTo(1);
        assertThat(placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition))
                .isEqualTo(ResultCode.REDUCE_ONLY_WOULD_INCREASE);
    }

    @Test
    void aTiedStopEndsWithADeleveraging() {
        createTrader(D, 100);
        executeTrade(B, D, 10, 100);
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition);
        driver.takeOutputs();
        reportPrice(1, 108);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.POSITION_CLOSED);
    }

    @Test
    void aSettlementEndsTheTiedStopOfAnIsolatedPositionAndReturnsItsCash() {
        createTrader(D, 1_000);
        driver.sendCommand(D, Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        executeTrade(D, B, 10, 100);
        assertThat(driver.sendCommand(
                                D,
                                createExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition)
                                        .encodeCommand())
                        .code())
                .isEqualTo(ResultCode.OK);
        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(94)));
        driver.drainPendingWork();
        assertThat(driver.queryAccount(D).openOrderCount()).isZero();
        assertThat(driver.queryAccount(D).withdrawable()).isEqualTo(convertToCash(940));
    }

    @Test
    void aPositionHasAtMost32TiedStops() {
        for (int count = 0; count < 32; count++) {
            assertThat(placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition))
                    .isEqualTo(ResultCode.OK);
        }
        assertThat(placeExit(TriggerKind.MARK_AT_OR_BELOW, 95, this::setClosePosition))
                .isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
    }

    @Test
    void aTrailingStopFollowsTheHighestPriceFromItsActivation() {
        assertThat(placeExit(TriggerKind.MARK_AT_OR_BELOW, 99, order -> order.callbackPpm = 20_000))
                .isEqualTo(ResultCode.INVALID_TRIGGER);
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 105, order -> order.callbackPpm = 20_000);
        for (double price : new double[] {104, 98, 105, 103, 110, 107.81}) {
            reportPrice(1, price);
        }
        placeOrder(C, Side.BUY, 100, 107);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(1);
        driver.takeOutputs();
        reportPrice(1, 107.8);
        assertThat(takeTrades()).containsExactly("10@107");
    }

    @Test
    void trailingStopsBeyondASliceFollowInTheNextBatch() {
        OrderRequest order = createExit(TriggerKind.MARK_AT_OR_BELOW, 0, request -> {
            request.callbackPpm = 20_000;
            request.isReduceOnly = false;
        });
        sendCommands(A, 1_000, _ -> order.encodeCommand());
        sendCommands(C, 25, _ -> order.encodeCommand());
        reportPrice(1, 100.01);
        assertThat(driver.drainPendingWork()).isEqualTo(1);
        OrdersReplyDecoder reply =
                executor.answerQuery(C, Queries.encodeOrders(1, 0, new byte[0])).decodeAs(OrdersReplyDecoder.class);
        List<Integer> extremesTicks = new ArrayList<>();
        reply.orders().forEach(row -> {
            extremesTicks.add(row.extremePriceTicks());
            row.skipClientOrderId();
        });
        assertThat(extremesTicks).hasSize(25).containsOnly(10_001);
    }

    @Test
    void aLastPriceStopFollowsTradesAndNotTheMark() {
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 98, order -> order.followsLastPrice = true);
        placeOrder(C, Side.BUY, 100, 97);
        reportPrice(1, 97.5);
        assertThat(getPositionLots(A)).isEqualTo(10);
        driver.takeOutputs();
        placeOrder(B, Side.SELL, 1, 97);
        assertThat(takeTrades()).containsExactly("1@97", "10@97");
    }

    @Test
    void priceProtectionWaitsUntilTheMarkConfirmsTheLastPrice() {
        placeExit(TriggerKind.MARK_AT_OR_BELOW, 98, order -> {
            order.followsLastPrice = true;
            order.isPriceProtected = true;
        });
        placeOrder(C, Side.BUY, 100, 94.99);
        placeOrder(B, Side.SELL, 1, 94.99);
        assertThat(getPositionLots(A)).isEqualTo(10);
        reportPrice(1, 99);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void aRelistedMarketHasNoLastPrice() {
        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(100)));
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        reportPrice(1, 50);
        assertThat(placeExit(TriggerKind.MARK_AT_OR_ABOVE, 55, order -> order.followsLastPrice = true))
                .isEqualTo(ResultCode.OK);
    }

    private void setClosePosition(OrderRequest order) {
        order.quantityLots = 0;
        order.endsWithPosition = true;
        order.closesPosition = true;
    }

    private ResultCode placeExit(TriggerKind kind, double triggerPrice, Consumer<OrderRequest> setOptions) {
        return driver.sendCommand(A, createExit(kind, triggerPrice, setOptions).encodeCommand())
                .code();
    }

    private static OrderRequest createExit(TriggerKind kind, double triggerPrice, Consumer<OrderRequest> setOptions) {
        OrderRequest order = createOrder(Side.SELL, 10, 0);
        order.isStop = true;
        order.isMarket = true;
        order.isReduceOnly = true;
        order.triggerKind = kind;
        order.triggerPriceTicks = convertToTicks(triggerPrice);
        setOptions.accept(order);
        return order;
    }
}
