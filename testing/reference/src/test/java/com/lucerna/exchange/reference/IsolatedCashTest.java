package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cross cash enters an isolated position only for a fill, an open order or an adjustment, and returns when the order ends. A has
 * 10,000, of which 1,000 back an isolated long of 100 lots from 100.
 */
final class IsolatedCashTest extends ScenarioSupport {
    enum Cancellation {
        CANCEL,
        MASS_CANCEL,
        DEAD_MAN_SWITCH,
        DISCONNECT,
        SESSION_DISCONNECT
    }

    private final List<Long> orderIds = new ArrayList<>();
    private LoginOutputDecoder login;

    @BeforeEach
    void openPosition() {
        createTrader(A, 10_000);
        createAmpleTraders(B, C);
        login = driver.logInKey(A, /* cancelsOnDisconnect= */ true);
        driver.sendCommand(A, Commands.encodeMarginMode(1, MarginMode.ISOLATED));
        executeTrade(A, B, 100, 100);
    }

    @ParameterizedTest
    @EnumSource(
            value = Side.class,
            names = {"BUY", "SELL"})
    void stopWithoutAFillMovesNoCash(Side side) {
        if (side == Side.SELL) {
            placeOrder(A, Side.SELL, 100, 110);
        }
        placeStop(side, 100, 98);
        driver.takeOutputs();
        for (int price = 98; price >= 95; price--) {
            reportPrice(1, price);
        }
        assertThat(takeMessages(MarginEventDecoder.class)).isEmpty();
        reportPrice(1, 94);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().liquidationCount()).isOne();
        assertThat(getCash(A)).isEqualTo(convertToCash(9_400));
    }

    @ParameterizedTest(name = "stopLots={0}")
    @ValueSource(ints = {100, 200})
    void stopThatOnlyClosesLotsMovesNoCashBesideABid(int stopLots) {
        placeOrder(A, Side.SELL, 100, 110);
        // Outside the price band, so the stop does not cancel it as a self-trade.
        placeOrder(A, Side.BUY, 1, 40);
        placeStop(Side.SELL, stopLots, 98);
        long oldCrossCash = getCash(A) - getIsolatedCash();
        for (int price = 98; price >= 96; price--) {
            placeOrder(B, Side.BUY, 1, price);
            reportPrice(1, price);
        }
        assertThat(getPositionLots(A)).isEqualTo(97);
        assertThat(getCash(A) - getIsolatedCash()).isGreaterThanOrEqualTo(oldCrossCash);
    }

    @ParameterizedTest
    @EnumSource
    void orderThatIsCancelledAtAStaleIndexLosesNoMargin(Cancellation cancellation) {
        selectScope(cancellation);
        orderIds.add(placeOrder(A, Side.BUY, 200, 90).orderId());
        expireIndex();
        cancelOrders(cancellation);
        assertThat(computeEquityAfterGap()).isEqualTo(convertToCash(9_000));
    }

    @Test
    void orderThatIsCancelledAfterAnOutageLosesNoMargin() {
        placeOrder(A, Side.BUY, 200, 90);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(0, 1_000));
        driver.advanceTime(7_000);
        assertThat(computeEquityAfterGap()).isEqualTo(convertToCash(9_000));
    }

    @Test
    void orderThatIsCancelledDuringAHaltLosesNoMargin() {
        placeOrder(A, Side.BUY, 200, 90);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        cancelOrders(Cancellation.MASS_CANCEL);
        reportPrice(1, 70);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        assertThat(computeEquityAfterGap()).isEqualTo(convertToCash(9_000));
    }

    @ParameterizedTest(name = "isPlacedAtStaleIndex={0}")
    @ValueSource(booleans = {false, true})
    void cancelAtAStaleIndexLeavesOnlyTheMarginOfTheOtherOrder(boolean isPlacedAtStaleIndex) {
        driver.depositCash(A, convertToCash(100_000));
        placeOrder(A, Side.BUY, 1, 90);
        long oldCash = getIsolatedCash();
        if (isPlacedAtStaleIndex) {
            expireIndex();
        }
        orderIds.add(placeOrder(A, Side.BUY, 800, 90).orderId());
        assertThat(getIsolatedCash()).isGreaterThan(convertToCash(10_000));
        expireIndex();
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).isEqualTo(oldCash);
    }

    @Test
    void isolatedOrdersTradeAtAStaleIndexAndReturnTheirCollateralAtTheNextPrice() {
        driver.depositCash(A, convertToCash(100_000));
        expireIndex();
        long orderId = placeOrder(A, Side.BUY, 40, 99).orderId();
        assertThat(placeOrder(A, Side.BUY, 50, 100).status()).isEqualTo(OrderStatus.OPEN);
        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", 50, convertToTicks(100)))
                        .code())
                .isEqualTo(ResultCode.OK);
        assertThat(placeOrder(B, Side.SELL, 100, 100).filledLots()).isEqualTo(100);
        executeTrade(A, B, 100, 100);
        assertThat(getIsolatedCash()).as("the notional of 300 lots").isEqualTo(convertToCash(30_000));
        reportPrice(1, 100);
        driver.drainPendingWork();
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(3_000));
    }

    @Test
    void gapTakesNoCollateralOfAnOrderThatHasNotFilled() {
        driver.depositCash(A, convertToCash(100_000));
        expireIndex();
        assertThat(placeOrder(A, Side.BUY, 1, 60).status()).isEqualTo(OrderStatus.OPEN);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(10_100));
        assertThat(computeEquityAfterGap())
                .as("a loss of 1,000 and the order's margin of 15")
                .isEqualTo(convertToCash(108_985));
    }

    @Test
    void isolatedOrderRestsAtAStaleIndex() {
        executeTrade(B, A, 100, 100);
        expireIndex();
        assertThat(placeOrder(A, Side.BUY, 10, 100).status()).isEqualTo(OrderStatus.OPEN);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(1_000));
        reportPrice(1, 100);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(150));
    }

    /** A trader who knows the next price must not use an order's margin as the collateral for a loss or a removal. */
    @Test
    void orderMarginLetsNoCashOfThePositionLeaveAtAStaleIndex() {
        driver.depositCash(A, convertToCash(100_000));
        driver.sendCommand(A, Commands.encodeAdjustMargin(1, convertToCash(2_000), ""));
        orderIds.add(placeOrder(A, Side.BUY, 2_000, 50).orderId());
        expireIndex();
        executeTrade(B, A, 10, 91);
        assertThat(driver.sendCommand(A, Commands.encodeAdjustMargin(1, convertToCash(-2_000), ""))
                        .code())
                .isEqualTo(ResultCode.OK);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(3_000));
    }

    @ParameterizedTest
    @EnumSource
    void orderMarginReturnsBeforeTheOrderIsRemoved(Cancellation cancellation) {
        selectScope(cancellation);
        orderIds.add(placeOrder(A, Side.BUY, 200, 90).orderId());
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(4_000));
        createRemovalBacklog(400);
        cancelOrders(cancellation);
        assertThat(executor.hasPendingWork()).isTrue();
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(9_000));
    }

    @Test
    void timerReturnsOrderMarginBeforeTheCommandsOfItsBatch() {
        placeOrder(A, Side.BUY, 200, 90);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(0, 100));
        driver.setTimeMs(driver.getTimeMs() + 100);
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(convertToCash(9_000)))
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void cancelledOrderLeavesOnlyTheMaintenanceMarginInALosingPosition() {
        reportPrice(1, 99);
        orderIds.add(placeOrder(A, Side.BUY, 200, 90).orderId());
        reportPrice(1, 96);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(1_000));

        orderIds.add(placeOrder(A, Side.BUY, 200, 80).orderId());
        reportPrice(1, 90);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).as("a loss of 1,000 and a margin of 450").isEqualTo(convertToCash(1_450));
        assertThat(getPositionLots(A)).isEqualTo(100);
    }

    @Test
    void openingFillKeepsTheInitialMargin() {
        reportPrice(1, 96);
        orderIds.add(placeOrder(A, Side.BUY, 200, 96).orderId());
        placeOrder(B, Side.SELL, 100, 96);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).as("a loss of 400 and a margin of 1,920").isEqualTo(convertToCash(2_320));
    }

    @Test
    void orderMarginThatTheTraderRemovedDoesNotReturnAgain() {
        orderIds.add(placeOrder(A, Side.BUY, 200, 90).orderId());
        assertThat(driver.sendCommand(A, Commands.encodeAdjustMargin(1, convertToCash(-1_000), ""))
                        .code())
                .isEqualTo(ResultCode.OK);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(1_000));
    }

    @Test
    void orderMarginDoesNotPreventAReturnToVersion5() {
        orderIds.add(placeOrder(A, Side.BUY, 200, 90).orderId());
        executor.setRulesVersion(RulesVersion.V5);
        cancelOrders(Cancellation.CANCEL);
        assertThat(getIsolatedCash()).isEqualTo(convertToCash(1_000));
    }

    /** The marks stay above the liquidation price of the cash that the position has without an order. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void randomOrdersLeaveNoCashInThePosition(int seed) {
        var draws = new Draws(seed);
        Cancellation cancellation = Cancellation.values()[seed % Cancellation.values().length];
        selectScope(cancellation);
        double mark = 100;
        long positionCash = getIsolatedCash();
        int checkCount = 0;
        boolean hasFill = false;
        driver.takeOutputs();
        for (int step = 0; step < 150; step++) {
            long oldCash = getIsolatedCash();
            int oldOrderCount = orderIds.size();
            int action = draws.drawInt(0, 7);
            Side side = draws.pickOne(Side.BUY, Side.SELL);
            switch (action) {
                case 0, 1 -> {
                    var result = placeOrder(A, side, draws.drawInt(1, 150), side == Side.BUY ? 40 : 160);
                    if (result.status() == OrderStatus.OPEN) {
                        orderIds.add(result.orderId());
                    }
                }
                // No order of A or C is within the price band of such a stop.
                case 2 -> placeStop(side, draws.drawInt(1, 150), mark - 0.5);
                case 3 -> {
                    placeOrder(B, side == Side.BUY ? Side.SELL : Side.BUY, draws.drawChance(0.15) ? 1 : 0, mark);
                    placeOrder(A, side, draws.drawInt(1, 150), mark, order -> order.timeInForce = TimeInForce.IOC);
                }
                case 4 -> {
                    createRemovalBacklog(80);
                    cancelOrders(cancellation);
                }
                default -> {
                    mark = Math.clamp(mark + draws.drawInt(-2, 1) / 2.0, 96, 100);
                    reportPrice(1, mark);
                }
            }
            boolean hasNewFill = driver.takeOutputs().stream()
                    .filter(output -> output.key() == A)
                    .map(Output::message)
                    .anyMatch(message -> message.createDecoder() instanceof FillEventDecoder);
            hasFill |= hasNewFill;
            if (!hasNewFill && orderIds.size() <= oldOrderCount) {
                assertThat(getIsolatedCash())
                        .as("step=%d action=%d", step, action)
                        .isLessThanOrEqualTo(oldCash);
            }
            if (orderIds.isEmpty()) {
                if (!hasFill) {
                    assertThat(getIsolatedCash())
                            .as("step=%d without an order", step)
                            .isLessThanOrEqualTo(positionCash);
                    checkCount += oldOrderCount > 0 ? 1 : 0;
                }
                positionCash = getIsolatedCash();
                hasFill = false;
            }
        }
        assertThat(checkCount).isGreaterThan(2);
    }

    private void expireIndex() {
        parameters.indexTimeoutMs = 1_000;
        applyParameters();
        driver.advanceTimeWithoutOutage(2_000);
    }

    private long computeEquityAfterGap() {
        reportPrice(1, 70);
        driver.drainPendingWork();
        return driver.queryAccount(A).equity();
    }

    private void selectScope(Cancellation cancellation) {
        if (cancellation == Cancellation.SESSION_DISCONNECT) {
            driver.sendCommand(
                    A, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
        }
    }

    /** The removals of a lower account id in the same market come first. */
    private void createRemovalBacklog(int orderCount) {
        sendCommands(C, orderCount, _ -> createOrder(Side.SELL, 1, 200).encodeCommand());
        driver.sendCommand(C, Commands.encodeMassCancel(0, SideFilter.BOTH));
    }

    private void cancelOrders(Cancellation cancellation) {
        switch (cancellation) {
            case CANCEL -> orderIds.forEach(orderId -> driver.sendCommand(A, Commands.encodeCancel(orderId, "")));
            case MASS_CANCEL -> driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
            case DEAD_MAN_SWITCH -> {
                driver.sendCommand(A, Commands.encodeDeadManSwitch(1, 100));
                driver.advanceTime(100);
            }
            case DISCONNECT, SESSION_DISCONNECT -> {
                driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
                driver.advanceTime(750);
                login = driver.logInKey(A, /* cancelsOnDisconnect= */ true);
                selectScope(cancellation);
            }
        }
        orderIds.clear();
    }

    private void placeStop(Side side, long lots, double triggerPrice) {
        placeOrder(A, side, lots, 0, order -> {
            order.isMarket = true;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(triggerPrice);
        });
    }

    private long getIsolatedCash() {
        AccountReplyDecoder account = driver.queryAccount(A);
        account.positions().forEach(_ -> {});
        return account.margins().next().cash();
    }
}
