package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.WindowStatistics;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.reference.model.ReferenceEngine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Parallel windows against the reference engine. The system properties {@code firstSeed} and {@code seedCount} select other seeds. */
final class ParallelWindowTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 12);

    @Test
    void denseHistoriesMatchTheReference() {
        checkDenseHistories(SEED_COUNT, /* hasControls= */ false);
    }

    @Test
    void denseHistoriesWithOwnersAndControlsMatchTheReference() {
        checkDenseHistories(SEED_COUNT / 2, /* hasControls= */ true);
    }

    private static void checkDenseHistories(long seedCount, boolean hasControls) {
        long parallelCount = 0;
        long orderedCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + seedCount; seed++) {
            // The serial production engine is fast enough for long histories, and other tests compare it with the
            // reference.
            boolean usesReference = seed % 3 == 0;
            try (var checker = new WindowChecker(
                    usesReference
                            ? createReference()
                            : new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER),
                    seed,
                    150)) {
                new WindowHistory(seed, checker, hasControls).runBatches(usesReference ? 200 : 1_000);
                checker.checkBatches();
                parallelCount += checker.sumStatistics(WindowStatistics::getParallelCount);
                orderedCount += checker.sumStatistics(WindowStatistics::getOrderedCount);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed + " failed", failure);
            }
        }

        assertThat(orderedCount).isGreaterThan(seedCount * 1_000);
        assertThat(parallelCount - orderedCount).isGreaterThan(seedCount * 1_000);
    }

    /** A batch takes 28 ms on average, and a grace period 30 s. So the last batches span its end. */
    @Test
    void windowsRunDuringTheGracePeriodAfterAnOutage() {
        long parallelCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try (var checker =
                    new WindowChecker(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER), seed, 150)) {
                var history = new WindowHistory(seed, checker, /* hasControls= */ seed % 4 == 0);
                history.runBatches(100);
                history.causeOutage();
                checker.checkBatches();
                parallelCount -= checker.sumStatistics(WindowStatistics::getParallelCount);
                history.continueBatches(100);
                checker.checkBatches();
                parallelCount += checker.sumStatistics(WindowStatistics::getParallelCount);
                history.waitWithoutOutage(25_000);
                history.continueBatches(150);
                checker.checkBatches();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed + " failed", failure);
            }
        }

        assertThat(parallelCount).isGreaterThan(SEED_COUNT * 100);
    }

    /** These have every kind of input, malformed bytes, clock steps, outages and changes of the rules version. */
    @Test
    void generalHistoriesMatchTheReference() {
        long parallelCount = 0;
        for (long index = FIRST_SEED; index < FIRST_SEED + 2 * SEED_COUNT; index++) {
            long seed = index
                    + List.of(
                                    RandomHistory.MAKER_SEED_OFFSET,
                                    RandomHistory.OWNER_SEED_OFFSET,
                                    RandomHistory.MARGIN_SEED_OFFSET)
                            .get((int) (index % 3));
            try (var checker = new WindowChecker(createReference(), seed, 40)) {
                new RandomHistory(seed, checker, new HashSet<>()).runBatches(400);
                checker.checkBatches();
                parallelCount += checker.sumStatistics(WindowStatistics::getParallelCount);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed + " failed", failure);
            }
        }

        assertThat(parallelCount).isPositive();
    }

    /** The stop is due but withheld while it may have expired, and fires in the batch whose latest time goes back. */
    @Test
    void withheldStopFiresWhenTheLatestTimeGoesBack() {
        try (var checker = new WindowChecker(createReference(), 1, 1)) {
            var driver = new ExchangeDriver(checker);
            driver.createTraders(List.of(2, 3), 1L << 40);
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 1_000L)));
            var stop = new OrderRequest(1, Side.BUY, 1, 1_020);
            stop.timeInForce = TimeInForce.GTD;
            stop.expireTimeMs = driver.getTimeMs() + 2_000;
            stop.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            stop.triggerPriceTicks = 1_005;
            driver.sendCommand(2, stop.encodeCommand());
            driver.setClockOffsets(0, 3_000);
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 1_010L)));
            driver.drainPendingWork();
            driver.takeOutputs();

            driver.setClockOffsets(0, 0);
            driver.sendCommand(3, new OrderRequest(1, Side.SELL, 1, 1_015).encodeCommand());

            assertThat(Output.selectMessages(driver.takeOutputs(), FillEventDecoder.class))
                    .hasSize(2);
        }
    }

    private static BatchExecutor createReference() {
        return new ReferenceEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    }
}
