package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Small positions with many reduce-only and tied orders close and reopen faster than slices of one output trim them. */
final class PendingTrimDifferentialTest {
    private static final List<Integer> TRADER_IDS =
            IntStream.range(2, 14).boxed().toList();
    private static final int ORACLE_ID = 20;
    private static final long MARK_TICKS = 10_000;
    private static final int BATCH_COUNT = 120;

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void enginesAgreeWhilePositionsAwaitTrimming(int seed) {
        var draws = new Draws(seed);
        try (var driver = new ExchangeDriver(new StreamAuditor(new ComparingExecutor(1 + seed % 5)))) {
            driver.createTraders(TRADER_IDS, ScenarioSupport.convertToCash(ScenarioSupport.AMPLE_CASH));
            driver.createTrader(ORACLE_ID, 0);
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            for (int index = 0; index < BATCH_COUNT; index++) {
                driver.setTimeMs(driver.getTimeMs() + 100);
                driver.setClockOffsets(0, draws.pickOne(0, 0, 500));
                List<EncodedMessage> inputs = new ArrayList<>(List.of(
                        Inputs.encodeWorkBudget(1, 0),
                        driver.encodeNextRequests(
                                ORACLE_ID,
                                List.of(Commands.encodePriceReport(Map.of(1, MARK_TICKS + draws.drawInt(-4, 4)))))));
                for (int count = 0; count < 20; count++) {
                    inputs.add(driver.encodeNextRequests(
                            draws.pickElement(TRADER_IDS), List.of(drawCommand(draws, driver.getTimeMs()))));
                }
                driver.executeInputs(inputs.toArray(EncodedMessage[]::new));
            }
            driver.drainPendingWork();

            assertThat(Output.selectMessages(driver.takeOutputs(), OrderEventDecoder.class))
                    .extracting(OrderEventDecoder::reason)
                    .contains(OrderReason.REDUCE_ONLY, OrderReason.POSITION_CLOSED);
        }
    }

    static IntStream streamSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 3));
    }

    private static EncodedMessage drawCommand(Draws draws, long timeMs) {
        if (draws.drawChance(0.02)) {
            return Commands.encodeMassCancel(1, draws.pickOne(SideFilter.BUY, SideFilter.SELL));
        }
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        var order = new OrderRequest(1, side, draws.pickOne(1, 2, 2, 6), MARK_TICKS + draws.drawInt(-4, 4));
        order.timeInForce = draws.pickOne(TimeInForce.GTC, TimeInForce.GTC, TimeInForce.GTD, TimeInForce.FOK);
        order.expireTimeMs = order.timeInForce == TimeInForce.GTD ? timeMs + 1_000 : 0;
        order.isReduceOnly = draws.drawChance(0.6);
        if (order.isReduceOnly) {
            order.priceTicks += side == Side.BUY ? -3 : 3;
        }
        if (order.isReduceOnly && draws.drawChance(0.6)) {
            order.isStop = true;
            order.endsWithPosition = draws.drawChance(0.7);
            order.triggerKind = draws.pickOne(TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
            order.triggerPriceTicks =
                    MARK_TICKS + (order.triggerKind == TriggerKind.MARK_AT_OR_ABOVE ? 1 : -1) * draws.drawLong(2, 5);
        }
        return order.encodeCommand();
    }
}
