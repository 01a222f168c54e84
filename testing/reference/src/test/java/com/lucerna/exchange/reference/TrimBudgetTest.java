package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.ScenarioSupport.AMPLE_CASH;
import static com.lucerna.exchange.reference.ScenarioSupport.convertToCash;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each fill of these sweeps closes a position with 64 reduce-only and tied orders. */
final class TrimBudgetTest {
    private static final int TAKER_ID = 2;
    private static final int MAKER_COUNT = 1_024;
    private static final int POSITION_LOTS = 32;

    /** The budget of a batch for the removals of lapsed orders. */
    private static final int MAX_REMOVAL_COUNT = 32_768;

    @AutoClose
    private final ExchangeDriver driver =
            new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER));

    @Test
    void removalsOfOneBatchAreBounded() {
        driver.createTrader(TAKER_ID, convertToCash(AMPLE_CASH));
        driver.administerExchange(new MarketParameters(1).encodeCommand());
        driver.sendCommand(TAKER_ID, Commands.encodePriceReport(Map.of(1, 10_000L)));
        List<Integer> makerIds =
                IntStream.rangeClosed(3, MAKER_COUNT + 2).boxed().toList();
        driver.createTraders(makerIds, convertToCash(1_000));
        makerIds.forEach(this::preparePosition);

        EncodedMessage sweep = new OrderRequest(1, Side.BUY, MAKER_COUNT / 2 * POSITION_LOTS, 10_001).encodeCommand();
        List<Output> outputs = driver.executeInputs(driver.encodeNextRequests(TAKER_ID, List.of(sweep, sweep)));

        assertThat(driver.queryMarket(1).openInterestLots()).as("open interest").isZero();
        assertThat(Output.selectMessages(outputs, OrderEventDecoder.class).stream()
                        .filter(event -> event.status() == OrderStatus.CANCELLED)
                        .count())
                .as("removals in one batch")
                .isLessThanOrEqualTo(MAX_REMOVAL_COUNT);
        driver.drainPendingWork();
        assertThat(makerIds).allMatch(makerId -> driver.queryAccount(makerId).openOrderCount() == 0);
    }

    /** Opens a long with 32 reduce-only orders, 32 tied stops, and a better order that closes it. */
    private void preparePosition(int makerId) {
        var exit = new OrderRequest(1, Side.SELL, 1, 10_100);
        exit.isReduceOnly = true;
        var stop = new OrderRequest(1, Side.SELL, 1, 0);
        stop.isStop = true;
        stop.isMarket = true;
        stop.isReduceOnly = true;
        stop.endsWithPosition = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = 9_000;
        List<EncodedMessage> commands = new ArrayList<>();
        commands.add(new OrderRequest(1, Side.BUY, POSITION_LOTS, 10_000).encodeCommand());
        commands.addAll(Collections.nCopies(POSITION_LOTS, exit.encodeCommand()));
        commands.addAll(Collections.nCopies(POSITION_LOTS, stop.encodeCommand()));
        commands.add(new OrderRequest(1, Side.SELL, POSITION_LOTS, 10_001).encodeCommand());
        driver.sendCommand(TAKER_ID, new OrderRequest(1, Side.SELL, POSITION_LOTS, 10_000).encodeCommand());
        driver.executeInputs(driver.encodeNextRequests(makerId, commands));
        driver.takeOutputs();
    }
}
