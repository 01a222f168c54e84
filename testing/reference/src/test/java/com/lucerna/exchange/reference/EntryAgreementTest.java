package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An order that passes the entry checks can trade while prices and its account are unchanged. */
final class EntryAgreementTest extends ScenarioSupport {
    private static final int FIRST_TRADER_ID = 10;
    private static final int TRADER_COUNT = 60;

    @Override
    int getRestoreIntervalBatches() {
        return 50;
    }

    @BeforeEach
    void listTwoMarketsWithFees() {
        parameters.makerFeePpm = 2_000;
        parameters.takerFeePpm = 5_000;
        applyParameters();
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createAmpleTraders(B);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void acceptedOrderTrades(int seed) {
        var draws = new Draws(seed);
        Set<ResultCode> codes = EnumSet.noneOf(ResultCode.class);
        for (int accountId = FIRST_TRADER_ID; accountId < FIRST_TRADER_ID + TRADER_COUNT; accountId++) {
            openPositions(draws, accountId);
            codes.add(checkOrder(draws, accountId));
            // The next account's prices must not liquidate this one.
            driver.depositCash(accountId, convertToCash(10_000));
            List.of(accountId, B).forEach(id -> driver.sendCommand(id, Commands.encodeMassCancel(0, SideFilter.BOTH)));
        }
        assertThat(codes).contains(ResultCode.OK, ResultCode.INSUFFICIENT_MARGIN);
    }

    static IntStream streamSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 4));
    }

    @Test
    void marginMustCoverTheFeeOfTheOrdersRole() {
        createTrader(A, 1_020);
        placeOrder(B, Side.BUY, 100, 100);
        assertThat(placeOrder(A, Side.SELL, 100, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(placeOrder(A, Side.BUY, 100, 100.01).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        ResultDecoder placed = placeOrder(A, Side.BUY, 100, 100);
        assertThat(placed.code()).isEqualTo(ResultCode.OK);
        assertThat(driver.sendCommand(A, Commands.encodeAmend(placed.orderId(), "", 0, convertToTicks(100.01)))
                        .code())
                .isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    @Test
    void resultNamesTheReasonOfAnUnfilledOrder() {
        createTrader(A, 1_050);
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 10, 100);
        assertThat(placeOrder(A, Side.SELL, 20, 99, order -> order.timeInForce = TimeInForce.IOC)
                        .reason())
                .isEqualTo(OrderReason.UNFILLED_REMAINDER);
        placeOrder(B, Side.BUY, 10, 100);
        assertThat(placeOrder(B, Side.SELL, 1, 99, order -> order.selfTrade = SelfTradeMode.CANCEL_TAKER)
                        .reason())
                .isEqualTo(OrderReason.SELF_TRADE);
        ResultDecoder result = placeOrder(A, Side.SELL, 90, 60);
        assertThat(result.filledLots()).isEqualTo(10);
        assertThat(result.reason()).isEqualTo(OrderReason.MARGIN);
    }

    @Test
    void fillOrKillCountsTheRemovalOfATrimmedMakerOrderAsAStep() {
        createAmpleTraders(A, C);
        executeTrade(C, B, 2, 100);
        placeOrder(C, Side.SELL, 1, 100);
        placeOrder(C, Side.SELL, 2, 100, order -> order.isReduceOnly = true);
        sendCommands(B, 510, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());
        assertThat(placeOrder(A, Side.BUY, 512, 100, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
    }

    private void openPositions(Draws draws, int accountId) {
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        reportPrice(1, 100);
        createTrader(accountId, draws.drawInt(900, 1_300));
        if (draws.drawChance(0.7)) {
            boolean isLong = draws.drawChance(0.5);
            executeTrade(isLong ? accountId : B, isLong ? B : accountId, draws.drawInt(1, 70), 100);
        }
        executeTrade(2, accountId, B, draws.drawInt(1, 15), 100);
        reportPrice(1, draws.drawInt(95, 105));
        driver.administerExchange(Commands.encodeMarketMode(2, draws.pickOne(MarketMode.OPEN, MarketMode.HALTED)));
    }

    private ResultCode checkOrder(Draws draws, int accountId) {
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        Side otherSide = side == Side.BUY ? Side.SELL : Side.BUY;
        int sign = side == Side.BUY ? 1 : -1;
        long priceTicks = driver.queryMarket(1).markPriceTicks() + sign * draws.drawLong(-300, 1_500);
        var order = new OrderRequest(1, side, draws.drawInt(1, 130), priceTicks);
        order.isReduceOnly = draws.drawChance(0.2);
        int makerCount = draws.pickOne(0, 0, 1, 3);
        order.isMarket = makerCount > 0 && draws.drawChance(0.3);
        sendCommands(
                B,
                makerCount,
                _ -> new OrderRequest(1, otherSide, draws.drawInt(1, 60), priceTicks - sign * draws.drawLong(0, 500))
                        .encodeCommand());
        ResultDecoder result = driver.sendCommand(accountId, order.encodeCommand());
        if (result.code() == ResultCode.OK && makerCount > 0) {
            assertThat(result.filledLots())
                    .as("taker lots of accountId=%d", accountId)
                    .isPositive();
        }
        if (result.status() == OrderStatus.OPEN) {
            long lots = draws.pickOne(1L, draws.drawLong(1, result.remainingLots()), result.remainingLots());
            assertThat(driver.sendCommand(B, new OrderRequest(1, otherSide, lots, priceTicks).encodeCommand())
                            .filledLots())
                    .as("maker lots of accountId=%d", accountId)
                    .isEqualTo(lots);
        }
        return result.code();
    }
}
