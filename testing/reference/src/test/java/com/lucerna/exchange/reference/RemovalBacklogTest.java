package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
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
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the engines and a restored twin while many cancelled orders await removal, which is rare in {@link RandomHistory}.
 * The system property {@code seedCount} selects more seeds.
 */
final class RemovalBacklogTest {
    private static final int TAKER_ID = 4;
    private static final int SECOND_KEY_ID = 5;
    private static final int FIRST_LEVERAGED_ID = 10;
    private static final int STEP_COUNT = 150;

    @Test
    void productionMatchesReferenceDuringPendingRemovals() {
        Set<Object> coverage = ConcurrentHashMap.newKeySet();
        LongStream.rangeClosed(1, Long.getLong("seedCount", 8)).parallel().forEach(seed -> {
            try {
                new History(seed).runSteps(coverage);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed + " failed", failure);
            }
        });
        assertThat(coverage)
                .contains(
                        OrderReason.QUOTE_PROTECTION,
                        OrderReason.DISCONNECT,
                        OrderReason.DEAD_MAN_SWITCH,
                        OrderReason.TRIGGERED,
                        FillKind.LIQUIDATION);
    }

    private static final class History {
        private final Draws draws;
        private final StreamAuditor executor =
                new StreamAuditor(new ComparingExecutor(/* restoreIntervalBatches= */ 11));
        private final ExchangeDriver driver = new ExchangeDriver(executor);
        private long markTicks = 10_000;

        History(long seed) {
            draws = new Draws(seed);
        }

        void runSteps(Set<Object> coverage) {
            try (driver) {
                driver.createTraders(List.of(2, 3, TAKER_ID), 1_000_000_000_000_000L);
                driver.administerExchange(
                        new MarketParameters(1).encodeCommand(),
                        new MarketParameters(2).encodeCommand(),
                        Commands.encodeIssueKey(SECOND_KEY_ID, 2, ExchangeDriver.TRADER_SCOPES));
                driver.logInKey(SECOND_KEY_ID, true);
                reportPrices();
                for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
                    runStep(stepIndex);
                    for (int accountId : List.of(2, 3)) {
                        executor.answerQuery(accountId, Queries.ACCOUNT);
                        executor.answerQuery(accountId, Queries.encodeOrders(0, 0, new byte[0]));
                    }
                }
                List<Output> outputs = driver.takeOutputs();
                Output.selectMessages(outputs, OrderEventDecoder.class).forEach(event -> coverage.add(event.reason()));
                Output.selectMessages(outputs, FillEventDecoder.class).forEach(event -> coverage.add(event.kind()));
            }
        }

        private void runStep(int stepIndex) {
            int keyId = draws.pickOne(2, 3, SECOND_KEY_ID);
            switch (draws.drawInt(0, 11)) {
                case 0, 1 -> {
                    LoginOutputDecoder login = driver.logInKey(keyId, true);
                    driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
                    driver.advanceTime(1_000);
                    driver.logInKey(keyId, true);
                }
                case 2, 3 -> {
                    OrderRequest order = drawOrder(300);
                    order.quantityLots = draws.drawInt(1, 60);
                    order.timeInForce = TimeInForce.FOK;
                    assertThat(driver.sendCommand(TAKER_ID, order.encodeCommand())
                                    .filledLots())
                            .isIn(0L, order.quantityLots);
                }
                case 4 -> moveMarkAgainstNewTrader(FIRST_LEVERAGED_ID + stepIndex);
                default ->
                    driver.executeInputs(driver.encodeNextRequests(
                            keyId,
                            Stream.generate(this::drawCommand)
                                    .limit(draws.drawInt(1, 8))
                                    .toList()));
            }
        }

        private void moveMarkAgainstNewTrader(int accountId) {
            boolean isFalling = markTicks >= 10_000;
            driver.createTrader(accountId, 110_000_000L);
            driver.sendCommand(
                    accountId,
                    new OrderRequest(1, isFalling ? Side.BUY : Side.SELL, 10, markTicks + (isFalling ? 30 : -30))
                            .encodeCommand());
            markTicks += isFalling ? -700 : 700;
            reportPrices();
        }

        private void reportPrices() {
            driver.sendCommand(TAKER_ID, Commands.encodePriceReport(Map.of(1, markTicks, 2, markTicks)));
        }

        private EncodedMessage drawCommand() {
            int groupId = draws.pickOne(0, 15);
            return switch (draws.drawInt(0, 19)) {
                case 0 -> QuoteMessages.encodeProtection(groupId, 1_000, 1, draws.drawInt(1, 20) * 100_000_000L, 0);
                case 1 -> QuoteMessages.encodeReset(groupId);
                case 2 -> QuoteMessages.encodeProtection(groupId, 0, 0, 0, 0);
                case 3 ->
                    QuoteMessages.encodeDisconnectScope(
                            draws.drawChance(0.8) ? DisconnectScope.SESSION : DisconnectScope.ACCOUNT,
                            draws.drawChance(0.5));
                case 4 ->
                    draws.pickOne(
                            QuoteMessages.encodeSparingCancel(draws.drawInt(0, 2), SideFilter.BOTH),
                            QuoteMessages.encodeSparingSwitch(draws.drawInt(0, 2), 500),
                            Commands.encodeMassCancel(
                                    draws.drawInt(0, 2), draws.pickOne(SideFilter.BUY, SideFilter.SELL)));
                case 5, 6, 7, 8, 9 -> {
                    OrderRequest order = drawOrder(draws.drawInt(-50, 20));
                    order.isReduceOnly = draws.drawChance(0.3);
                    order.clientOrderId = draws.drawChance(0.5) ? "" : "id" + draws.drawInt(0, 999);
                    order.triggerKind =
                            draws.pickOne(TriggerKind.NONE, TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
                    order.triggerPriceTicks = order.triggerKind == TriggerKind.NONE ? 0 : 9_950;
                    yield order.encodeCommand();
                }
                default -> {
                    int centerTicks = (int) markTicks + draws.drawInt(-3, 3);
                    yield QuoteMessages.encodeMassQuote(
                            draws.drawInt(1, 2), groupId, drawLevels(centerTicks, -1), drawLevels(centerTicks, 1));
                }
            };
        }

        /** A positive {@code offsetTicks} gives a price beyond the mark. */
        private OrderRequest drawOrder(int offsetTicks) {
            Side side = draws.pickOne(Side.BUY, Side.SELL);
            return new OrderRequest(
                    draws.drawInt(1, 2),
                    side,
                    draws.drawInt(1, 5),
                    markTicks + (side == Side.BUY ? offsetTicks : -offsetTicks));
        }

        private int[] drawLevels(int centerTicks, int direction) {
            int stepTicks = direction * draws.pickOne(1, 20);
            return IntStream.rangeClosed(1, draws.pickOne(0, 3, 64, 64))
                    .flatMap(level -> IntStream.of(centerTicks + level * stepTicks, draws.drawInt(1, 2)))
                    .toArray();
        }
    }
}
