package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A snapshot and a restore on several threads, of a state that is large enough for their tasks to overlap. */
final class ConcurrentRestoreTest {
    private static final List<Integer> ACCOUNT_IDS =
            IntStream.range(2, 402).boxed().toList();
    private static final int MARKET_COUNT = 6;
    private static final int ORDERS_PER_FRAME = 100;
    private static final int ROUND_COUNT = 4;
    private static final int THREAD_COUNT = 6;
    private static final long MARK_TICKS = 10_000;

    @Test
    void restoredEngineContinuesLikeOneThatWasNeverRestored() {
        assertThat(computeStateHashes(/* isRestored= */ true)).isEqualTo(computeStateHashes(/* isRestored= */ false));
    }

    @Test
    void snapshotBytesDependOnNeitherTheThreadCountNorConcurrentOrders() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        var random = new SplittableRandom(2);
        try (var driver = new ExchangeDriver(executor)) {
            createExchange(driver);
            // The sort is split into shared tasks from 131,072 records on.
            IntStream.range(0, ROUND_COUNT + 1).forEach(_ -> sendOrders(driver, random));
            assertThat(executor.getEngine().getRestingOrderCount()).isGreaterThan(131_072);
            for (int threadCount : new int[] {1, THREAD_COUNT}) {
                List<byte[]> expectedChunks = executor.restoreFromSnapshot();
                FrozenState frozenState = executor.getEngine().freeze();
                try (ScheduledExecutorService threads = Executors.newScheduledThreadPool(threadCount + 1)) {
                    for (int index = 0; index < threadCount; index++) {
                        var _ = threads.scheduleWithFixedDelay(frozenState::runSharedTask, 0, 1, TimeUnit.NANOSECONDS);
                    }
                    var chunks = CompletableFuture.supplyAsync(() -> executor.encodeChunks(frozenState), threads);
                    sendOrders(driver, random);
                    assertThat(Arrays.deepEquals(chunks.join().toArray(), expectedChunks.toArray()))
                            .as("equal chunks with threadCount=%d", threadCount)
                            .isTrue();
                }
            }
        }
    }

    private static void createExchange(ExchangeDriver driver) {
        ACCOUNT_IDS.forEach(accountId -> driver.createTrader(accountId, 1L << 45));
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            driver.administerExchange(new MarketParameters(marketId).encodeCommand());
            driver.sendCommand(ACCOUNT_IDS.getFirst(), Commands.encodePriceReport(Map.of(marketId, MARK_TICKS)));
        }
    }

    private static List<Integer> computeStateHashes(boolean isRestored) {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        var random = new SplittableRandom(1);
        List<Integer> hashes = new ArrayList<>();
        try (var driver = new ExchangeDriver(executor)) {
            createExchange(driver);

            for (int round = 0; round < ROUND_COUNT; round++) {
                sendOrders(driver, random);
                List<byte[]> chunks = isRestored
                        ? executor.restoreFromSnapshot(THREAD_COUNT)
                        : executor.encodeChunks(executor.getEngine().freeze());
                hashes.add(Arrays.deepHashCode(chunks.toArray()));
            }
            assertThat(executor.getEngine().getRestingOrderCount()).isGreaterThan(100_000);

            ACCOUNT_IDS.forEach(
                    accountId -> driver.sendCommand(accountId, Commands.encodeMassCancel(0, SideFilter.BOTH)));
            driver.drainPendingWork();
            assertThat(executor.getEngine().getRestingOrderCount()).isZero();
            hashes.add(Arrays.deepHashCode(
                    executor.encodeChunks(executor.getEngine().freeze()).toArray()));
        }
        return hashes;
    }

    private static void sendOrders(ExchangeDriver driver, SplittableRandom random) {
        for (int accountId : ACCOUNT_IDS) {
            List<EncodedMessage> frame = IntStream.range(0, ORDERS_PER_FRAME)
                    .mapToObj(_ -> drawOrder(random))
                    .toList();
            driver.executeInputs(driver.encodeNextRequests(accountId, frame));
            driver.takeOutputs();
        }
    }

    /** About a tenth of the prices cross the mark. */
    private static EncodedMessage drawOrder(SplittableRandom random) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        int distanceTicks = random.nextInt(-300, 3_000);
        var order = new OrderRequest(
                random.nextInt(MARKET_COUNT) + 1,
                side,
                random.nextInt(1, 10),
                MARK_TICKS + (side == Side.BUY ? -distanceTicks : distanceTicks));
        order.isReduceOnly = random.nextInt(5) == 0;
        order.clientOrderId = random.nextBoolean() ? "c" + random.nextLong(Long.MAX_VALUE) : "";
        return order.encodeCommand();
    }
}
