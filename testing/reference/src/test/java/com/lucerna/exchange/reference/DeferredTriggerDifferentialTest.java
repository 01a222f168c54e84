package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engines while three accounts lack the collateral of a position in market 2, which is mostly stale. So their
 * triggers in market 1 are deferred and retried, also during clock steps and across changes of the rules version.
 */
final class DeferredTriggerDifferentialTest {
    private static final List<Integer> TRADER_IDS = List.of(2, 3, 4);
    private static final int MAKER_ID = 5;
    private static final long MARK_TICKS = 10_000;
    private static final int BATCH_COUNT = 400;

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void enginesAgreeOnDeferredTriggers(int seed) {
        compareEngines(seed, /* firstIndexTimeoutMs= */ 5_000);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void enginesAgreeWhileReportsAreSlowerThanTheIndexTimeout(int seed) {
        compareEngines(seed, /* firstIndexTimeoutMs= */ 200);
    }

    private static void compareEngines(int seed, long firstIndexTimeoutMs) {
        compareEngines(seed, firstIndexTimeoutMs, RulesVersion.V4);
        compareEngines(seed, firstIndexTimeoutMs, RulesVersion.V6);
        compareEngines(seed, firstIndexTimeoutMs, RulesVersion.CURRENT);
    }

    private static void compareEngines(int seed, long firstIndexTimeoutMs, int rulesVersion) {
        var draws = new Draws(seed);
        var executor = new StreamAuditor(new ComparingExecutor(3 + seed % 8));
        try (var driver = new ExchangeDriver(executor)) {
            executor.setRulesVersion(rulesVersion);
            openPositions(driver, firstIndexTimeoutMs);
            for (int index = 0; index < BATCH_COUNT; index++) {
                driver.setTimeMs(driver.getTimeMs() + (draws.drawChance(0.01) ? 6_000 : draws.pickOne(0, 10, 300)));
                if (draws.drawChance(0.15)) {
                    driver.setClockOffsets(0, draws.pickOne(0, 0, 3_000));
                }
                // The rules never fall from version 7.
                if (draws.drawChance(0.01)
                        && rulesVersion <= RulesVersion.V6
                        && executor.getMinRulesVersion() <= RulesVersion.V3) {
                    executor.setRulesVersion(RulesVersion.V3);
                    driver.executeInputs();
                    executor.setRulesVersion(rulesVersion);
                }
                driver.executeInputs(
                        driver.encodeNextRequests(
                                draws.pickElement(TRADER_IDS), List.of(drawTraderCommand(draws, driver.getTimeMs()))),
                        driver.encodeNextRequests(MAKER_ID, List.of(drawMakerCommand(draws))));
            }
            assertThat(Output.selectMessages(driver.takeOutputs(), OrderEventDecoder.class))
                    .extracting(OrderEventDecoder::reason)
                    .contains(OrderReason.TRADED, OrderReason.EXPIRED);
        }
    }

    static IntStream streamSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 8));
    }

    private static void openPositions(ExchangeDriver driver, long firstIndexTimeoutMs) {
        driver.createTraders(TRADER_IDS, ScenarioSupport.convertToCash(45));
        driver.createTrader(MAKER_ID, ScenarioSupport.convertToCash(ScenarioSupport.AMPLE_CASH));
        for (int marketId = 1; marketId <= 2; marketId++) {
            var market = new MarketParameters(marketId);
            market.indexTimeoutMs = marketId == 1 ? firstIndexTimeoutMs : 200;
            market.tiers = List.of(new MarketParameters.Tier(0, 2_000));
            driver.administerExchange(market.encodeCommand());
            driver.sendCommand(MAKER_ID, Commands.encodePriceReport(Map.of(marketId, MARK_TICKS)));
            driver.sendCommand(MAKER_ID, new OrderRequest(marketId, Side.SELL, 300, MARK_TICKS).encodeCommand());
            for (int accountId : TRADER_IDS) {
                driver.sendCommand(accountId, new OrderRequest(marketId, Side.BUY, 100, MARK_TICKS).encodeCommand());
            }
            assertThat(driver.queryMarket(marketId).openInterestLots()).isEqualTo(300);
        }
    }

    private static EncodedMessage drawMakerCommand(Draws draws) {
        if (draws.drawChance(0.35)) {
            return Commands.encodePriceReport(
                    Map.of(draws.drawChance(0.1) ? 2 : 1, MARK_TICKS + draws.drawInt(-10, 10)));
        }
        int sign = draws.pickOne(1, -1);
        return new OrderRequest(
                        1,
                        sign > 0 ? Side.BUY : Side.SELL,
                        draws.drawInt(1, 4),
                        MARK_TICKS - sign * draws.drawLong(4, 15))
                .encodeCommand();
    }

    private static EncodedMessage drawTraderCommand(Draws draws, long timeMs) {
        if (draws.drawChance(0.05)) {
            return draws.pickOne(Commands.encodeMassCancel(1, SideFilter.SELL), Commands.encodeDeadManSwitch(0, 2_000));
        }
        var order = new OrderRequest(
                1, draws.pickOne(Side.BUY, Side.SELL), draws.pickOne(1, 3, 8), MARK_TICKS + draws.drawInt(-20, 20));
        order.isMarket = draws.drawChance(0.7);
        order.isReduceOnly = draws.drawChance(0.3);
        order.timeInForce = draws.pickOne(TimeInForce.GTC, TimeInForce.GTD, TimeInForce.GTD, TimeInForce.FOK);
        order.expireTimeMs = order.timeInForce == TimeInForce.GTD ? timeMs + draws.pickOne(2_000, 4_000) : 0;
        order.triggerKind = draws.pickOne(TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
        order.triggerPriceTicks = MARK_TICKS + draws.drawInt(-8, 8);
        return order.encodeCommand();
    }
}
