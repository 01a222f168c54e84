package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A logged budget of one output stands for a batch in which other traders have spent the whole budget. */
final class OutputBudgetScenarioTest extends ScenarioSupport {
    private static final EncodedMessage LOWEST_BUDGET = Inputs.encodeWorkBudget(1, 0);

    @Test
    void reopenedPositionRevivesNoOrderOfTheClosedOne() {
        openProtectedLongs(A, B);
        closeAndReopenLongs();

        assertThat(takeCancelReasons())
                .as("the slice has trimmed only the first account")
                .containsExactly(OrderReason.REDUCE_ONLY, OrderReason.POSITION_CLOSED);
        assertThat(driver.queryAccount(B).openOrderCount()).isEqualTo(2);
        driver.executeInputs(
                driver.encodeNextRequests(D, List.of(encodeImmediateOrder(Side.BUY, 10, 101))),
                driver.encodeNextRequests(
                        C, List.of(createOrder(Side.BUY, 10, 99).encodeCommand())),
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, 9_900L)))));
        driver.drainPendingWork();

        assertThat(takeCancelReasons())
                .containsExactly(OrderReason.REDUCE_ONLY, OrderReason.UNFILLED_REMAINDER, OrderReason.POSITION_CLOSED);
        assertThat(getPositionLots(B)).isEqualTo(10);
    }

    @Test
    void ordersOfTheReopenedPositionOutlastTheSlice() {
        openProtectedLongs(A, B);
        // This stop is older than the close, and rests after it.
        placeOrder(B, Side.SELL, 3, 102, order -> {
            order.isReduceOnly = true;
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(100.5);
        });
        closeAndReopenLongs();

        driver.executeInputs(
                driver.encodeNextRequests(B, List.of(encodeTiedStop())),
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, 10_050L)))));
        driver.drainPendingWork();

        assertThat(describeBook()).isEqualTo("| 3@102");
        assertThat(driver.queryAccount(B).openOrderCount()).isEqualTo(2);
    }

    @Test
    void newReduceOnlyOrderReplacesTheLapsedOne() {
        openProtectedLongs(A, B);
        closeAndReopenLongs();

        placeOrder(B, Side.SELL, 10, 102, order -> order.isReduceOnly = true);

        assertThat(describeBook()).isEqualTo("| 10@102");
    }

    @Test
    void excessOfAPartialCloseCannotFlipThePosition() {
        openProtectedLongs(A);
        placeOrder(A, Side.SELL, 6, 100);

        driver.executeInputs(
                LOWEST_BUDGET,
                driver.encodeNextRequests(
                        C, List.of(encodeImmediateOrder(Side.BUY, 6, 100), encodeImmediateOrder(Side.BUY, 10, 101))));

        assertThat(takeTrades()).containsExactly("6@100", "4@101");
        assertThat(getPositionLots(A)).isZero();
        assertThat(driver.queryAccount(A).openOrderCount()).isZero();
    }

    @Test
    void ordersThatWerePreparedUnderRulesVersion6AreTrimmedInSlices() {
        executor.setRulesVersion(RulesVersion.V6);
        openProtectedLongs(A, B);
        executor.setRulesVersion(RulesVersion.V7);

        closeAndReopenLongs();

        assertThat(takeCancelReasons()).hasSize(2);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.REDUCE_ONLY, OrderReason.POSITION_CLOSED);
    }

    @Test
    void massCancelReleasesSixteenIsolatedAccountsAtOnceAndTheOthersInSlices() {
        int marketCount = 300;
        createAmpleTraders(A);
        List<Integer> marketIds = IntStream.rangeClosed(1, marketCount).boxed().toList();
        driver.administerExchange(marketIds.stream()
                .map(marketId -> new MarketParameters(marketId).encodeCommand())
                .toArray(EncodedMessage[]::new));
        sendCommands(ORACLE, marketCount, index -> Commands.encodePriceReport(Map.of(index + 1, 10_000L)));
        sendCommands(A, marketCount, index -> Commands.encodeMarginMode(index + 1, MarginMode.ISOLATED));
        sendCommands(A, marketCount, index -> new OrderRequest(index + 1, Side.BUY, 1, 9_900).encodeCommand());
        assertThat(takeMessages(MarginEventDecoder.class).getLast().isolatedCash())
                .isPositive();

        List<Output> outputs = driver.executeInputs(
                LOWEST_BUDGET, driver.encodeNextRequests(A, List.of(Commands.encodeMassCancel(0, SideFilter.BOTH))));

        List<Output> commandOutputs = outputs.stream()
                .takeWhile(output -> !(output.message().createDecoder() instanceof ResultDecoder))
                .toList();
        assertThat(Output.selectMessages(commandOutputs, MarginEventDecoder.class))
                .hasSize(16);
        driver.drainPendingWork();
        assertThat(takeMessages(MarginEventDecoder.class).getLast().isolatedCash())
                .isZero();
    }

    @Test
    void administrationStopsAtItsOwnBudget() {
        createAmpleTraders(A);
        EncodedMessage setMode = Commands.encodeMarketMode(0, MarketMode.OPEN);

        List<Output> outputs = driver.executeInputs(
                Inputs.encodeWorkBudget(3, 0),
                driver.encodeNextRequests(
                        A, Collections.nCopies(5, createOrder(Side.BUY, 1, 99).encodeCommand())),
                driver.encodeAdministration(setMode, setMode, setMode, setMode));

        ResultDecoder result =
                Output.selectMessages(outputs, ResultDecoder.class).getLast();
        assertThat(result.code()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(result.value()).isEqualTo(3);
    }

    @Test
    void liquidationPrecedesTheFundingOfEarlierAccounts() {
        createAmpleTraders(A, B, C);
        createTrader(D, 110);
        executeTrade(A, B, 10, 100);
        executeTrade(D, B, 10, 100);
        placeOrder(C, Side.BUY, 10, 92);
        driver.takeOutputs();

        driver.executeInputs(
                driver.encodeAdministration(Commands.encodeSettleFunding(1, 1_000_000)),
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, 9_000L)))));

        assertThat(driver.takeOutputs().stream()
                        .map(output -> switch (output.message().createDecoder()) {
                            case FillEventDecoder fill
                            when fill.kind() == FillKind.LIQUIDATION -> "liquidation " + output.key();
                            case BalanceEventDecoder event
                            when event.reason() == BalanceReason.FUNDING -> "funding " + output.key();
                            default -> "";
                        }))
                .filteredOn(text -> !text.isEmpty())
                .containsExactly("funding " + D, "liquidation " + D, "funding " + A, "funding " + B);
    }

    @Test
    void loggedBudgetSetsTheLiquidationsOfASlice() {
        List<Integer> accountIds = IntStream.range(10, 130).boxed().toList();
        createAmpleTraders(A, B);
        driver.createTraders(accountIds, convertToCash(11));
        placeOrder(A, Side.SELL, accountIds.size(), 100);
        driver.executeInputs(accountIds.stream()
                .map(id -> driver.encodeNextRequests(id, List.of(encodeImmediateOrder(Side.BUY, 1, 100))))
                .toArray(EncodedMessage[]::new));
        placeOrder(B, Side.BUY, accountIds.size(), 92);

        driver.executeInputs(
                Inputs.encodeWorkBudget(0, 100),
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, 9_000L)))));
        assertThat(driver.queryExchange().liquidationCount()).isBetween(1L, 4L);
        driver.executeInputs(Inputs.encodeWorkBudget(0, 4_096));

        assertThat(driver.queryExchange().liquidationCount()).isEqualTo(accountIds.size());
    }

    @Test
    void stopsThatTheScanFiresSpendNoStepsOfTheNextBatch() {
        assumeTrue(
                implementation == Implementation.PRODUCTION, "the reference engine is too slow for this many orders");
        createAmpleTraders(B, C, D);
        createTrader(A, 22_000);
        executeTrade(A, B, 2_048 + 20, 100);
        IntStream.range(0, 4).forEach(_ -> placeSellStop(A, 512, 95));
        // This stop fires first and spends the slice of triggers, so the scan fires the others.
        executeTrade(D, B, 64, 100);
        placeSellStop(D, 64, 96);
        sendCommands(C, 2_048 + 64 + 20, _ -> createOrder(Side.BUY, 1, 93).encodeCommand());
        reportPrice(1, 93);
        assertThat(getPositionLots(A)).isEqualTo(20);

        assertThat(placeOrder(A, Side.SELL, 20, 93, order -> order.isReduceOnly = true)
                        .filledLots())
                .isEqualTo(20);
    }

    /** Gives each account a long of 10 lots, with a reduce-only order at 101 and a tied stop at 99. */
    private void openProtectedLongs(int... accountIds) {
        createAmpleTraders(A, B, C, D);
        for (int accountId : accountIds) {
            executeTrade(accountId, C, 10, 100);
            placeOrder(accountId, Side.SELL, 10, 101, order -> order.isReduceOnly = true);
            assertThat(driver.sendCommand(accountId, encodeTiedStop()).code()).isEqualTo(ResultCode.OK);
        }
        driver.takeOutputs();
    }

    /** Closes the longs of A and B and opens them again, with both as makers, in one batch whose budget is spent. */
    private void closeAndReopenLongs() {
        for (int accountId : List.of(A, B)) {
            placeOrder(accountId, Side.SELL, 10, 100);
            placeOrder(accountId, Side.BUY, 10, 99.5);
        }
        driver.executeInputs(
                LOWEST_BUDGET,
                driver.encodeNextRequests(
                        C,
                        List.of(encodeImmediateOrder(Side.BUY, 20, 100), encodeImmediateOrder(Side.SELL, 20, 99.5))));
        assertThat(getPositionLots(B)).isEqualTo(10);
    }

    private static EncodedMessage encodeImmediateOrder(Side side, long lots, double price) {
        OrderRequest order = createOrder(side, lots, price);
        order.timeInForce = TimeInForce.IOC;
        return order.encodeCommand();
    }

    private static EncodedMessage encodeTiedStop() {
        OrderRequest stop = createOrder(Side.SELL, 10, 0);
        stop.isStop = true;
        stop.isMarket = true;
        stop.isReduceOnly = true;
        stop.endsWithPosition = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(99);
        return stop.encodeCommand();
    }
}
