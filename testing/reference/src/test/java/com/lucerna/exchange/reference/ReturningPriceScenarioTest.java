package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop sees every price since its placement and no earlier one, however the prices fall into batches. B bids 97 for all stops. */
final class ReturningPriceScenarioTest extends ScenarioSupport {
    @BeforeEach
    void createTradersAndBid() {
        createAmpleTraders(A, B, C, D);
        parameters.maxBasisPpm = 0;
        parameters.priceBandPpm = 200_000;
        applyParameters();
        placeOrder(B, Side.BUY, 5_000, 97);
    }

    @Override
    int getRestoreIntervalBatches() {
        return 3;
    }

    @Test
    void stopFiresAtAPriceThatReturnsWithinOneBatch() {
        driver.sendCommand(A, createStop(99, 0).encodeCommand());
        reportInOneBatch(97, 100);
        assertThat(getPositionLots(A)).isEqualTo(-1);
    }

    @Test
    void stopsBeyondOneSliceFireAfterThePriceHasReturned() {
        sendCommands(A, 100, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(97);
        reportInOneBatch(100);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isEqualTo(-100);
    }

    @ParameterizedTest(name = "callbackPpm={0}")
    @ValueSource(ints = {0, 10_000})
    void stopIgnoresAPriceFromBeforeItsPlacement(int callbackPpm) {
        sendCommands(A, 100, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(97, 100);
        driver.sendCommand(C, createStop(callbackPpm == 0 ? 99 : 0, callbackPpm).encodeCommand());
        driver.drainPendingWork();
        assertThat(getPositionLots(C)).isZero();

        reportInOneBatch(98, 100);
        assertThat(getPositionLots(C)).isEqualTo(-1);
    }

    /** With 96 stops, the first spike leaves the queue in the batch of the second. */
    @ParameterizedTest(name = "stopCount={0}")
    @ValueSource(ints = {64, 96, 200})
    void stopThatIsPlacedBetweenTwoSpikesSeesTheSecond(int stopCount) {
        sendCommands(A, stopCount, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(97, 100);
        driver.sendCommand(C, createStop(99, 0).encodeCommand());
        reportInOneBatch(98, 100);
        driver.drainPendingWork();
        assertThat(getPositionLots(C)).as("position after the second spike").isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"110, 104, 111, -1", "94, 100, 110, -1", "96, 110, 105, 0", "104, 110, 104, -1"})
    void trailingStopSeesThePricesInTheirOrder(int first, int second, int third, int expectedLots) {
        driver.sendCommand(A, createStop(0, 50_000).encodeCommand());
        reportInOneBatch(first, second, third);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isEqualTo(expectedLots);
    }

    @Test
    void trailingStopsBeyondOneSliceSeeTheExtreme() {
        sendCommands(C, 1_024, _ -> createStop(0, 500_000).encodeCommand());
        driver.sendCommand(A, createStop(0, 50_000).encodeCommand());
        reportInOneBatch(110);
        reportInOneBatch(104);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isEqualTo(-1);
    }

    @ParameterizedTest(name = "tradePrice={0}")
    @CsvSource({"103, -1", "106, 0"})
    void lastPriceThatReturnsFiresAProtectedStopOnlyNearTheMark(int tradePrice, int expectedLots) {
        OrderRequest stop = createStop(102, 0);
        stop.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
        stop.followsLastPrice = true;
        stop.isPriceProtected = true;
        driver.sendCommand(A, stop.encodeCommand());
        placeOrder(C, Side.SELL, 1, tradePrice);
        driver.executeInputs(driver.encodeNextRequests(
                D,
                List.of(
                        createOrder(Side.BUY, 1, tradePrice).encodeCommand(),
                        createOrder(Side.SELL, 1, 97).encodeCommand())));
        reportInOneBatch(100);
        assertThat(getPositionLots(A)).isEqualTo(expectedLots);
    }

    @Test
    void withheldStopHoldsBackNoTrailingStop() {
        OrderRequest stop = createStop(99, 0);
        stop.timeInForce = TimeInForce.GTD;
        stop.expireTimeMs = driver.getTimeMs() + 100;
        driver.sendCommand(C, stop.encodeCommand());
        driver.sendCommand(A, createStop(0, 50_000).encodeCommand());
        driver.setClockOffsets(0, 200);
        reportInOneBatch(98, 110, 104);
        driver.drainPendingWork();
        assertThat(List.of(getPositionLots(A), getPositionLots(C))).containsExactly(-1L, 0L);
    }

    /** The clocks disagree about the stop's expiry during the spike, and then agree that it has not expired. */
    @Test
    void withheldStopSeesAPriceThatHasReturned() {
        reachWithheldStop();
        assertThat(getPositionLots(C)).as("position while the clocks disagree").isZero();

        driver.setClockOffsets(0, 0);
        reportInOneBatch(100);
        driver.drainPendingWork();
        assertThat(getPositionLots(C)).as("position after the clocks agree").isEqualTo(-1);
    }

    @Test
    void withheldStopThatHasExpiredDoesNotFire() {
        reachWithheldStop();

        driver.setClockOffsets(200, 200);
        reportInOneBatch(100);
        driver.drainPendingWork();

        assertThat(getPositionLots(C)).isZero();
        assertThat(driver.queryAccount(C).openOrderCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"HALTED, 0", "CANCEL_ONLY, -1"})
    void onlyAHaltDiscardsThePriceOfAWithheldStop(MarketMode mode, long expectedLots) {
        reachWithheldStop();

        driver.administerExchange(Commands.encodeMarketMode(1, mode));
        driver.setClockOffsets(0, 0);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        reportInOneBatch(100);
        driver.drainPendingWork();

        assertThat(getPositionLots(C)).isEqualTo(expectedLots);
    }

    private void reachWithheldStop() {
        OrderRequest stop = createStop(99, 0);
        stop.timeInForce = TimeInForce.GTD;
        stop.expireTimeMs = driver.getTimeMs() + 100;
        assertThat(driver.sendCommand(C, stop.encodeCommand()).status()).isEqualTo(OrderStatus.UNTRIGGERED);
        driver.setClockOffsets(0, 200);
        reportInOneBatch(98, 100);
        driver.drainPendingWork();
    }

    @Test
    void trailingStopSeesTheSmallestOfFewSwings() {
        assertThat(computeLotsAfterSwings(3)).isEqualTo(-1);
    }

    @Test
    @ExpectedFailure(bug = "r6-k15-stop-misses-price-within-batch", message = "position after the swings")
    void trailingStopSeesTheSmallestOfManySwings() {
        assertThat(computeLotsAfterSwings(10)).as("position after the swings").isEqualTo(-1);
    }

    /** Only the fall from 100 to 94 reaches the callback of 6%. The {@code swingCount} later falls have more ticks. */
    private long computeLotsAfterSwings(int swingCount) {
        reportInOneBatch(95);
        driver.sendCommand(A, createStop(0, 60_000).encodeCommand());
        reportInOneBatch(IntStream.concat(
                        IntStream.of(96, 93, 100, 94),
                        IntStream.range(0, swingCount).flatMap(_ -> IntStream.of(118, 111)))
                .toArray());
        driver.drainPendingWork();
        return getPositionLots(A);
    }

    @ParameterizedTest
    @CsvSource({"HALTED, false", "CANCEL_ONLY, true"})
    void queuedPriceFiresNoStopAfterAHalt(MarketMode mode, boolean firesAllStops) {
        sendCommands(A, 100, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(97, 100);
        driver.administerExchange(Commands.encodeMarketMode(1, mode));
        long lots = getPositionLots(A);
        assertThat(lots).isGreaterThan(-100);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        driver.drainPendingWork();

        assertThat(getPositionLots(A)).isEqualTo(firesAllStops ? -100 : lots);
    }

    /** The removal of swings renumbers the queued prices. */
    @Test
    void stopBehindAFullQueueIgnoresEarlierPricesAndSeesALaterOne() {
        int[] swings =
                IntStream.range(0, 12).flatMap(_ -> IntStream.of(98, 101)).toArray();
        sendCommands(A, 200, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(92, 100);
        reportInOneBatch(swings);
        driver.sendCommand(C, createStop(95, 0).encodeCommand());
        reportInOneBatch(swings);
        driver.drainPendingWork();
        assertThat(getPositionLots(C)).isZero();

        reportInOneBatch(94, 100);
        assertThat(getPositionLots(C)).isEqualTo(-1);
    }

    @Test
    void queuedPricesDoNotPreventAReturnToVersion5() {
        sendCommands(A, 100, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(97, 100);
        driver.sendCommand(C, createStop(99, 0).encodeCommand());
        executor.setRulesVersion(RulesVersion.V5);
        reportInOneBatch(97);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isEqualTo(-100);
        assertThat(getPositionLots(C)).isEqualTo(-1);
    }

    /** Each stop's outcome is computed from the prices alone. Paths of 60 prices have more turning points than a queue holds. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void randomPricesFireExactlyTheStopsThatTheyReach(int seed) {
        var draws = new Draws(seed);
        int[] prices = IntStream.range(0, seed % 2 == 0 ? 60 : 8)
                .map(_ -> draws.drawInt(93, 108))
                .toArray();
        List<Long> expectedIds = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            int callbackPpm = draws.drawChance(0.5) ? 10_000 * draws.drawInt(1, 20) : 0;
            int triggerPrice = callbackPpm == 0 ? draws.drawInt(88, 99) : draws.drawInt(100, 106);
            long orderId = driver.sendCommand(
                            A, createStop(triggerPrice, callbackPpm).encodeCommand())
                    .orderId();
            if (isReached(prices, triggerPrice, callbackPpm)) {
                expectedIds.add(orderId);
            }
        }
        for (int start = 0; start < prices.length; ) {
            int end = Math.min(prices.length, start + draws.drawInt(1, 50));
            reportInOneBatch(Arrays.copyOfRange(prices, start, end));
            start = end;
        }
        driver.drainPendingWork();

        assertThat(expectedIds).hasSizeBetween(10, 75);
        assertThat(takeMessages(OrderEventDecoder.class).stream()
                        .filter(event -> event.status() == OrderStatus.FILLED)
                        .map(OrderEventDecoder::orderId))
                .containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    /** The stops of A keep the first price queued while C places its stops, each at the price 100 and before its own part of the path. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void stopsBehindAQueueSeeExactlyTheLaterPrices(int seed) {
        var draws = new Draws(seed);
        sendCommands(A, 96 * seed, _ -> createStop(99, 0).encodeCommand());
        reportInOneBatch(92, 100);
        int[] prices = IntStream.range(0, 12)
                .map(index -> index % 3 == 2 ? 100 : draws.drawInt(93, 108))
                .toArray();
        List<Long> expectedIds = new ArrayList<>();
        List<Long> orderIds = new ArrayList<>();
        for (int start = 0; start < prices.length; start += 3) {
            for (int index = 0; index < 3; index++) {
                int callbackPpm = draws.drawChance(0.5) ? 10_000 * draws.drawInt(1, 12) : 0;
                int triggerPrice = callbackPpm == 0 ? draws.drawInt(92, 99) : draws.drawInt(100, 104);
                orderIds.add(driver.sendCommand(
                                C, createStop(triggerPrice, callbackPpm).encodeCommand())
                        .orderId());
                if (isReached(Arrays.copyOfRange(prices, start, prices.length), triggerPrice, callbackPpm)) {
                    expectedIds.add(orderIds.getLast());
                }
            }
            reportInOneBatch(Arrays.copyOfRange(prices, start, start + 3));
        }
        driver.drainPendingWork();

        assertThat(takeMessages(OrderEventDecoder.class).stream()
                        .filter(event -> event.status() == OrderStatus.FILLED)
                        .map(OrderEventDecoder::orderId)
                        .filter(orderIds::contains))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    private static boolean isReached(int[] prices, int triggerPrice, int callbackPpm) {
        long extremeTicks = triggerPrice == 100 ? convertToTicks(100) : 0;
        for (int price : prices) {
            long ticks = convertToTicks(price);
            extremeTicks = price >= triggerPrice ? Math.max(extremeTicks, ticks) : extremeTicks;
            if (callbackPpm == 0
                    ? price <= triggerPrice
                    : ticks <= extremeTicks - extremeTicks * callbackPpm / 1_000_000) {
                return true;
            }
        }
        return false;
    }

    private static OrderRequest createStop(double triggerPrice, int callbackPpm) {
        OrderRequest stop = createOrder(Side.SELL, 1, 0);
        stop.isStop = true;
        stop.isMarket = true;
        stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        stop.triggerPriceTicks = convertToTicks(triggerPrice);
        stop.callbackPpm = callbackPpm;
        return stop;
    }

    private void reportInOneBatch(int... prices) {
        List<EncodedMessage> reports = Arrays.stream(prices)
                .mapToObj(price -> Commands.encodePriceReport(Map.of(1, convertToTicks(price))))
                .toList();
        driver.executeInputs(driver.encodeNextRequests(ORACLE, reports));
    }
}
