package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the reference engine, the production engine and a restored twin while the clocks step every few batches. The
 * commands all meet in one small book, so that a cache which outlives a step decides a result.
 */
@ParameterizedClass
@ValueSource(ints = {RulesVersion.V4, RulesVersion.V5, RulesVersion.V6, RulesVersion.CURRENT})
final class ClockDifferentialTest {
    private static final List<Integer> ACCOUNT_IDS = List.of(2, 3, 4, 5);
    private static final int MARK_TICKS = 10_000;
    private static final int BATCH_COUNT = 600;

    @Parameter
    int rulesVersion;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void enginesAgreeUnderFrequentClockSteps(int seed) {
        var draws = new Draws(seed);
        try (var driver = createDriver(seed)) {
            driver.createTraders(ACCOUNT_IDS, ScenarioSupport.convertToCash(ScenarioSupport.AMPLE_CASH));
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            driver.sendCommand(ACCOUNT_IDS.getFirst(), Commands.encodePriceReport(Map.of(1, (long) MARK_TICKS)));
            long stepMs = 0;
            for (int index = 0; index < BATCH_COUNT; index++) {
                stepMs = advanceClocks(driver, draws, stepMs, 120_000);
                List<EncodedMessage> commands = Stream.generate(() -> drawCommand(draws, driver.getTimeMs()))
                        .limit(draws.drawInt(1, 4))
                        .toList();
                driver.executeInputs(driver.encodeNextRequests(draws.pickElement(ACCOUNT_IDS), commands));
            }
            assertThat(Output.selectMessages(driver.takeOutputs(), TradeEventDecoder.class))
                    .hasSizeGreaterThan(20);
        }
    }

    /** Stop orders, disconnects, samples and liquidations in two markets meet the orders that a step withholds. The steps are too short for a grace period. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void enginesAgreeOnWithheldOrdersWhilePricesMove(int seed) {
        var draws = new Draws(seed);
        try (var driver = createDriver(seed)) {
            driver.createTraders(ACCOUNT_IDS, ScenarioSupport.convertToCash(10));
            for (int marketId = 1; marketId <= 2; marketId++) {
                var market = new MarketParameters(marketId);
                market.maxBasisPpm = 5_000;
                market.fundingIntervalMs = 2_000;
                market.impactNotional = ScenarioSupport.convertToCash(250);
                market.tiers = List.of(new MarketParameters.Tier(0, 2_000));
                driver.administerExchange(market.encodeCommand());
            }
            long stepMs = 0;
            for (int index = 0; index < BATCH_COUNT; index++) {
                stepMs = advanceClocks(driver, draws, stepMs, 4_000);
                int accountId = draws.pickElement(ACCOUNT_IDS);
                if (draws.drawChance(0.15)) {
                    LoginOutputDecoder login = driver.logInKey(accountId, true);
                    if (index % 3 == 0) {
                        EncodedMessage lateDisconnect = Inputs.encodeTimedDisconnect(
                                login.sessionId(), login.connectionId(), driver.getSteadyTimeMs() - 500L * (index % 5));
                        stepMs = advanceClocks(driver, draws, stepMs, 4_000);
                        login = driver.logInKey(accountId, true);
                        driver.executeInputs(
                                driver.encodeNextRequests(
                                        accountId, List.of(drawPriceOrOrder(draws, driver.getTimeMs()))),
                                lateDisconnect);
                    }
                    driver.executeInputs(
                            index % 2 == 0
                                    ? Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false)
                                    : Inputs.encodeTimedDisconnect(
                                            login.sessionId(),
                                            login.connectionId(),
                                            driver.getSteadyTimeMs() + 1_000L * (index % 7 - 3)));
                    stepMs = advanceClocks(driver, draws, stepMs, 4_000);
                    driver.logInKey(accountId, false);
                }
                if (driver.queryAccount(accountId).equity() < ScenarioSupport.convertToCash(5)) {
                    driver.depositCash(accountId, ScenarioSupport.convertToCash(5));
                }
                driver.executeInputs(driver.encodeNextRequests(
                        accountId,
                        Stream.generate(() -> drawPriceOrOrder(draws, driver.getTimeMs()))
                                .limit(draws.drawInt(1, 6))
                                .toList()));
            }
            assertThat(Output.selectMessages(driver.takeOutputs(), OrderEventDecoder.class))
                    .extracting(OrderEventDecoder::reason)
                    .contains(OrderReason.TRADED, OrderReason.TRIGGERED, OrderReason.DISCONNECT);
            assertThat(driver.queryExchange().liquidationCount()).isPositive();
        }
    }

    private ExchangeDriver createDriver(int seed) {
        var executor = new StreamAuditor(new ComparingExecutor(3 + seed));
        executor.setRulesVersion(rulesVersion);
        return new ExchangeDriver(executor);
    }

    /** Sets the time of the next batch, and returns the step that is in progress then. */
    private long advanceClocks(ExchangeDriver driver, Draws draws, long previousStepMs, int maxStepMs) {
        long stepMs = previousStepMs;
        if (draws.drawChance(0.25)) {
            boolean isConfirmed = stepMs > 0 && draws.drawChance(0.2);
            driver.setTimeMs(driver.getTimeMs() + (isConfirmed ? stepMs : 0));
            if (rulesVersion >= RulesVersion.V5) {
                driver.shiftSteadyTime(isConfirmed ? -stepMs : 0);
            }
            stepMs = draws.pickOne(0, 0, 0, 0, 3_000, maxStepMs, maxStepMs, -maxStepMs / 2);
            driver.setClockOffsets(
                    Math.min(0, stepMs), draws.drawChance(0.2) ? Math.min(0, stepMs) : Math.max(0, stepMs));
        }
        driver.setTimeMs(driver.getTimeMs() + draws.pickOne(0, 10, 500));
        return stepMs;
    }

    private static EncodedMessage drawPriceOrOrder(Draws draws, long timeMs) {
        int marketId = draws.drawInt(1, 2);
        long priceTicks = (long) MARK_TICKS + draws.drawInt(-12, 12);
        if (draws.drawChance(0.15)) {
            return Commands.encodePriceReport(Map.of(marketId, priceTicks + draws.pickOne(0, 0, 0, 100, -100)));
        } else if (draws.drawChance(0.3)) {
            return drawCommand(draws, timeMs);
        }
        var order = new OrderRequest(marketId, draws.pickOne(Side.BUY, Side.SELL), draws.pickOne(1, 3, 40), priceTicks);
        if (draws.drawChance(0.6)) {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = timeMs + draws.pickOne(2_000, 4_000, 200_000);
        }
        if (draws.drawChance(0.4)) {
            order.triggerKind = draws.pickOne(TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
            order.triggerPriceTicks = (long) MARK_TICKS + draws.drawInt(-12, 12);
        }
        return order.encodeCommand();
    }

    private static EncodedMessage drawCommand(Draws draws, long timeMs) {
        int choice = draws.drawInt(0, 19);
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        if (choice < 2) {
            return Commands.encodeMassCancel(1, side == Side.BUY ? SideFilter.BUY : SideFilter.SELL);
        } else if (choice < 4) {
            return Commands.encodeDeadManSwitch(draws.drawInt(0, 1), draws.pickOne(0, 400, 2_000, 5_000, 60_000));
        }
        boolean isTaker = choice < 11;
        int distanceTicks = isTaker ? -draws.drawInt(1, 5) : draws.drawInt(0, 5);
        var order = new OrderRequest(
                1,
                side,
                isTaker ? draws.pickOne(1, 2, 1_000) : draws.drawInt(1, 3),
                MARK_TICKS + (side == Side.BUY ? -distanceTicks : distanceTicks));
        if (isTaker) {
            order.timeInForce = order.quantityLots == 1 ? TimeInForce.IOC : TimeInForce.FOK;
        } else if (draws.drawChance(0.7)) {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = timeMs + draws.pickOne(2_000, 100_000, 100_000);
        } else {
            order.isReduceOnly = draws.drawChance(0.3);
        }
        return order.encodeCommand();
    }
}
