package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Account A has a leveraged long in market 1 and another in market 2, which is halted. So its stops sell at most 0.5% below the index. */
final class StopRemainderScenarioTest extends ScenarioSupport {
    @BeforeEach
    void openTwoPositionsAndHaltOneMarket() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 5_000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        executeTrade(2, A, B, 100, 100);
        setSecondMarketMode(MarketMode.HALTED);
    }

    @Test
    void partlyFilledStopFillsItsRemainderWhenTheMarketReopens() {
        fillStopInPart();
        OrderEventDecoder event = takeMessages(OrderEventDecoder.class).getLast();
        assertThat(List.<Object>of(event.status(), event.reason(), event.filledLots(), event.quantityLots()))
                .containsExactly(OrderStatus.UNTRIGGERED, OrderReason.TRADED, 30L, 100L);
        driver.advanceTimeWithoutOutage(60_000);
        reportPrice(1, 98);
        assertThat(takeMessages(OrderEventDecoder.class)).isEmpty();
        assertThat(executor.hasPendingWork()).isFalse();
        setSecondMarketMode(MarketMode.OPEN);
        assertPositionClosed();
    }

    @Test
    void remainderCanBeCancelled() {
        ResultDecoder result = driver.sendCommand(A, Commands.encodeCancel(fillStopInPart(), ""));
        assertThat(result.filledLots()).isEqualTo(30);
        assertThat(result.reason()).isEqualTo(OrderReason.CANCEL_REQUESTED);
        setSecondMarketMode(MarketMode.OPEN);
        assertThat(getPositionLots(A)).isEqualTo(70);
    }

    @Test
    void remainderAwaitsItsTriggerAgainAfterTheMarkRecovers() {
        fillStopInPart();
        reportPrice(1, 100);
        setSecondMarketMode(MarketMode.OPEN);
        assertThat(getPositionLots(A)).isEqualTo(70);
        reportPrice(1, 98);
        assertPositionClosed();
    }

    @Test
    void returnToRulesVersion4WaitsUntilTheRemainderHasFilled() {
        fillStopInPart();
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
        setSecondMarketMode(MarketMode.OPEN);
        assertPositionClosed();
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.OLDEST);
    }

    @Test
    void restingStopSurvivesAFailedFillCheck() {
        setSecondMarketMode(MarketMode.OPEN);
        placeStopLimit(Side.SELL, 100, 97.5, _ -> {});
        reportPrice(1, 98);
        assertThat(describeBook()).isEqualTo("| 100@97.5");
        setSecondMarketMode(MarketMode.HALTED);
        placeOrder(B, Side.BUY, 100, 97.5);
        assertThat(describeBook()).isEqualTo("100@97.5 |");
        setSecondMarketMode(MarketMode.OPEN);
        assertPositionClosed();
    }

    @Test
    void amendedStopKeepsItsRemainder() {
        placeStopLimit(Side.SELL, 100, 99, order -> order.clientOrderId = "stop");
        placeOrder(B, Side.BUY, 30, 98.5);
        placeOrder(B, Side.BUY, 100, 97.4);
        reportPrice(1, 98);

        ResultDecoder result = driver.sendCommand(A, Commands.encodeAmend(0, "stop", 0, convertToTicks(97.4)));
        assertThat(List.<Object>of(result.status(), result.filledLots(), result.remainingLots()))
                .containsExactly(OrderStatus.UNTRIGGERED, 30L, 70L);
        assertThat(describeBook()).isEqualTo("100@97.4 |");
        setSecondMarketMode(MarketMode.OPEN);
        assertPositionClosed();
    }

    @Test
    void remainderExpires() {
        placeStopLimit(Side.SELL, 100, 97.4, order -> {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = driver.getTimeMs() + 500;
        });
        placeOrder(B, Side.BUY, 30, 98.5);
        placeOrder(B, Side.BUY, 100, 97.4);
        reportPrice(1, 98);
        driver.advanceTime(500);
        setSecondMarketMode(MarketMode.OPEN);

        assertThat(takeCancelReasons()).containsExactly(OrderReason.EXPIRED);
        assertThat(getPositionLots(A)).isEqualTo(70);
    }

    @Test
    void reduceOnlyRemainderIsCutToASmallerPosition() {
        fillStopInPart();
        executeTrade(B, A, 50, 98);
        setSecondMarketMode(MarketMode.OPEN);
        assertPositionClosed();
    }

    @Test
    void priceReportInEveryBatchDoesNotStarveTheLastRetry() {
        createAmpleTraders(C);
        executeTrade(C, B, 1, 100);
        IntStream.range(0, 100).forEach(_ -> placeSellStop(A, 100, 99));
        placeSellStop(C, 1, 99);
        reportPrice(1, 98);
        driver.drainPendingWork();
        placeOrder(B, Side.BUY, 100, 97.4);
        // A slice has 22 orders of one step.
        IntStream.range(0, 5).forEach(_ -> reportPrice(1, 98));

        assertThat(getPositionLots(C)).isZero();
    }

    @Test
    void marketStopSurvivesAnEmptyBookWithItsQuantity() {
        setSecondMarketMode(MarketMode.OPEN);
        placeSellStop(A, 120, 99);
        reportPrice(1, 98);
        executeTrade(A, B, 20, 98);
        placeOrder(B, Side.BUY, 120, 97.4);
        reportPrice(1, 98);
        assertPositionClosed();
    }

    @Test
    void stopContinuesBeyondItsStepLimit() {
        createAmpleTraders(C);
        executeTrade(C, B, 513, 100);
        sendCommands(B, 513, _ -> createOrder(Side.BUY, 1, 98).encodeCommand());
        placeSellStop(C, 513, 99);
        reportPrice(1, 98);
        assertThat(getPositionLots(C)).isOne();
        reportPrice(1, 98);
        assertThat(getPositionLots(C)).isZero();
    }

    @Test
    void retriesAreSlicedAndFollowTheStopOfAnotherAccount() {
        createAmpleTraders(C);
        executeTrade(C, B, 1, 100);
        placeSellStop(C, 1, 97.95);
        placeOrder(B, Side.BUY, 100, 97.4);
        IntStream.range(0, 100).forEach(_ -> placeSellStop(A, 100, 99));
        reportPrice(1, 98);
        driver.drainPendingWork();
        reportPrice(1, 97.95);
        assertThat(getPositionLots(C)).isZero();
        assertThat(driver.drainPendingWork()).isEqualTo(4);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(100);
    }

    @Test
    void stopThatFailsAnEntryCheckNamesIt() {
        setSecondMarketMode(MarketMode.OPEN);
        placeOrder(B, Side.BUY, 1, 97.4);
        placeStopLimit(Side.SELL, 1, 10, _ -> {});
        placeStopLimit(Side.BUY, 1, 90, order -> order.isReduceOnly = true);
        placeStopLimit(Side.SELL, 1, 97, order -> order.isPostOnly = true);
        placeStopLimit(Side.BUY, 10_000, 90, _ -> {});
        placeStopLimit(Side.SELL, 2, 97, order -> order.timeInForce = TimeInForce.FOK);
        reportPrice(1, 98);
        assertThat(takeCancelReasons())
                .containsExactly(
                        OrderReason.PRICE_BAND,
                        OrderReason.REDUCE_ONLY,
                        OrderReason.POST_ONLY_WOULD_CROSS,
                        OrderReason.MARGIN,
                        OrderReason.UNFILLED_REMAINDER);
    }

    private long fillStopInPart() {
        long orderId = placeSellStop(A, 100, 99).orderId();
        placeOrder(B, Side.BUY, 30, 98.5);
        placeOrder(B, Side.BUY, 100, 97.4);
        reportPrice(1, 98);
        assertThat(getPositionLots(A)).isEqualTo(70);
        return orderId;
    }

    private void placeStopLimit(Side side, long lots, double price, Consumer<OrderRequest> setOptions) {
        placeOrder(A, side, lots, price, setOptions.andThen(order -> {
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(99);
        }));
    }

    private void setSecondMarketMode(MarketMode mode) {
        driver.administerExchange(Commands.encodeMarketMode(2, mode));
    }

    private void assertPositionClosed() {
        assertThat(takeCancelReasons()).as("reasons of the cancels").isEmpty();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }
}
