package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One account's work is bounded, is shown in its results, and does not deny service to others. */
final class BoundedWorkTest extends ScenarioSupport {
    @Test
    void stopsNeedEquityAndAreLimited() {
        createTrader(A, 0);
        assertThat(placeSellStop(A, 1, 90).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        driver.depositCash(A, 1);
        assertThat(sendCommands(A, 1024, _ -> encodeStop(1))).containsOnly(ResultCode.OK);
        assertThat(placeSellStop(A, 1, 90).code()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        driver.sendCommand(A, Commands.encodeCancel(2, ""));
        assertThat(placeSellStop(A, 1, 90).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void stopsOfOneMarketDoNotDelayAnother() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createAmpleTraders(A, B);
        createAmpleTraders(C);
        sendCommands(C, 2, index -> new OrderRequest(index + 1, Side.BUY, 1000, 9000).encodeCommand());
        sendCommands(A, 1000, _ -> encodeStop(1));
        driver.sendCommand(B, encodeStop(2));
        driver.sendCommand(ORACLE, Commands.encodePriceReport(new TreeMap<>(Map.of(1, 9000L, 2, 9000L))));
        // A slice has 22 orders of one step.
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(979);
        assertThat(driver.queryAccount(B).openOrderCount()).isZero();
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @ValueSource(ints = {3, 4})
    void ordersReachTheLiquidityBehindAPendingMassCancel(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        createAmpleTraders(A, B, C);
        sendCommands(
                A,
                4000,
                index -> createOrder(Side.SELL, 1, index < 3800 ? 100 : 102).encodeCommand());
        placeOrder(B, Side.SELL, 6, 101);
        placeOrder(B, Side.SELL, 10, 103);
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        ResultDecoder result = placeOrder(C, Side.BUY, 5, 0, order -> order.isMarket = true);
        assertThat(result.workCount()).isEqualTo(1);
        placeOrder(B, Side.SELL, 2, 100);
        placeOrder(C, Side.BUY, 7, 103, order -> order.timeInForce = TimeInForce.FOK);
        assertThat(driver.queryMarket(1).restingOrderCount()).isGreaterThan(2000);
        assertThat(placeOrder(C, Side.BUY, 7, 103).status())
                .isEqualTo(rulesVersion == 3 ? OrderStatus.CANCELLED : OrderStatus.OPEN);
        assertThat(takeTrades()).containsExactly("5@101", "2@100", "1@101", "4@103", "6@103");
        if (rulesVersion == 3) {
            assertThat(driver.queryMarket(1).restingOrderCount()).isGreaterThan(2000);
        } else {
            assertThat(describeBook()).isEqualTo("1@103 |");
        }
    }

    @Test
    void postOnlyOrderIsRejectedOnlyAgainstOrdersThatCanTrade() {
        createAmpleTraders(A, B, C);
        sendCommands(A, 1000, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());
        placeOrder(B, Side.SELL, 1, 101);
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        assertThat(placeOrder(C, Side.BUY, 1, 101, order -> order.isPostOnly = true)
                        .code())
                .isEqualTo(ResultCode.POST_ONLY_WOULD_CROSS);
        assertThat(placeOrder(C, Side.BUY, 1, 100, order -> order.isPostOnly = true)
                        .status())
                .isEqualTo(OrderStatus.OPEN);
        assertThat(describeBook()).isEqualTo("1@100 | 1@101");
    }

    /** With an exhausted budget an order removes only 16 lapsed orders, so that small books exercise the skipping. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void randomOrdersNeverTradeWithSkippedOrders(int seed) {
        var draws = new Draws(seed);
        createAmpleTraders(A, B, C, D);
        sendCommands(D, 520, _ -> createOrder(Side.BUY, 1, 90).encodeCommand());
        for (int round = 0; round < 6; round++) {
            List<EncodedMessage> frames = new ArrayList<>();
            frames.add(driver.encodeNextRequests(
                    C, Collections.nCopies(4, encodeImmediate(TimeInForce.FOK, Side.SELL, 520, 90))));
            for (int index = 0; index < 60; index++) {
                double price = 100 + draws.drawInt(0, 5);
                frames.add(
                        switch (draws.drawInt(0, 7)) {
                            case 0, 1 ->
                                driver.encodeNextRequests(
                                        A,
                                        Stream.concat(
                                                        Stream.generate(() -> createOrder(
                                                                                Side.SELL, 1, 100 + draws.drawInt(0, 5))
                                                                        .encodeCommand())
                                                                .limit(draws.drawInt(1, 45)),
                                                        Stream.of(Commands.encodeMassCancel(0, SideFilter.BOTH)))
                                                .toList());
                            case 2, 3 ->
                                driver.encodeNextRequests(
                                        B,
                                        Collections.nCopies(
                                                2,
                                                createOrder(Side.SELL, 3, price).encodeCommand()));
                            case 4 ->
                                driver.encodeNextRequests(
                                        B,
                                        List.of(Commands.encodeMassCancel(
                                                0, draws.pickOne(SideFilter.BUY, SideFilter.SELL))));
                            default ->
                                driver.encodeNextRequests(
                                        C,
                                        List.of(encodeImmediate(
                                                draws.pickOne(TimeInForce.IOC, TimeInForce.FOK),
                                                Side.BUY,
                                                draws.drawInt(1, 9),
                                                price)));
                        });
            }
            driver.executeInputs(frames.toArray(EncodedMessage[]::new));
        }
        assertThat(getPositionLots(A)).isZero();
        assertThat(getPositionLots(C)).isPositive().isEqualTo(-getPositionLots(B));
    }

    @Test
    void resultsShowTheirWorkAndAnAccountsBudgetSparesOthers() {
        createAmpleTraders(A, B, C);
        sendCommands(A, 520, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());
        List<ResultDecoder> results = Output.selectMessages(
                driver.executeInputs(
                        driver.encodeNextRequests(
                                B, Collections.nCopies(5, encodeImmediate(TimeInForce.FOK, Side.BUY, 520, 100))),
                        driver.encodeNextRequests(B, List.of(encodeImmediate(TimeInForce.IOC, Side.BUY, 100, 100))),
                        driver.encodeNextRequests(C, List.of(encodeImmediate(TimeInForce.IOC, Side.BUY, 100, 100)))),
                ResultDecoder.class);
        assertThat(results).extracting(ResultDecoder::workCount).containsExactly(512, 512, 512, 512, 16, 16, 100);
        assertThat(placeOrder(B, Side.BUY, 100, 100).filledLots()).isEqualTo(100);
    }

    @Test
    void eachAccountHasItsOwnBudgetAfterAnotherHasSpentOne() {
        createAmpleTraders(A, B, C);
        sendCommands(A, 520, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());
        List<EncodedMessage> orders = Collections.nCopies(5, encodeImmediate(TimeInForce.FOK, Side.BUY, 520, 100));
        List<ResultDecoder> results = Output.selectMessages(
                driver.executeInputs(driver.encodeNextRequests(B, orders), driver.encodeNextRequests(C, orders)),
                ResultDecoder.class);
        assertThat(results)
                .extracting(ResultDecoder::workCount)
                .containsExactly(512, 512, 512, 512, 16, 512, 512, 512, 512, 16);
    }

    @Test
    void batchHasABudgetForAllAccounts() {
        createAmpleTraders(A);
        List<Integer> takerIds = IntStream.range(10, 43).boxed().toList();
        driver.createTraders(takerIds, convertToCash(AMPLE_CASH));
        sendCommands(A, 520, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());
        List<ResultDecoder> results = Output.selectMessages(
                driver.executeInputs(takerIds.stream()
                        .map(id -> driver.encodeNextRequests(
                                id, List.of(encodeImmediate(TimeInForce.FOK, Side.BUY, 520, 100))))
                        .toArray(EncodedMessage[]::new)),
                ResultDecoder.class);
        assertThat(results.stream().mapToInt(ResultDecoder::workCount).sum()).isEqualTo(16_384 + 16);
    }

    @Test
    void riskScanTakesSmallSlicesUntilAnAccountMayNeedLiquidation() {
        driver.createScannedAccounts(10, 10_240);
        createAmpleTraders(A, 100_000);
        executeTrade(A, 100_000, 1, 100);
        reportPrice(1, 100.01);
        assertThat(driver.drainPendingWork()).isEqualTo(40);
        reportPrice(1, 90);
        assertThat(driver.drainPendingWork()).isEqualTo(5);
    }

    private static EncodedMessage encodeImmediate(TimeInForce timeInForce, Side side, long lots, double price) {
        OrderRequest order = createOrder(side, lots, price);
        order.timeInForce = timeInForce;
        return order.encodeCommand();
    }

    private static EncodedMessage encodeStop(int marketId) {
        var order = new OrderRequest(marketId, Side.SELL, 1, 0);
        order.isMarket = true;
        order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        order.triggerPriceTicks = convertToTicks(95);
        return order.encodeCommand();
    }
}
