package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import java.io.PrintWriter;
import java.util.Set;
import org.HdrHistogram.Histogram;

/**
 * Measures how long the engine needs for sliced work on the reference state, and its longest batch meanwhile. Every
 * batch also carries 20 commands of the reference mix.
 */
public final class StressBenchmark {
    private static final int BATCH_SIZE = 20;
    private static final int WARM_UP_BATCH_COUNT = 100_000;
    private static final int GAP_BPS = -450;
    private static final int GAP_LEVERAGE = 20;

    private StressBenchmark() {}

    /** Runs a price gap that puts {@code breachCount} accounts under maintenance margin, and then mass cancels. */
    public static void measureStress(
            long seed, long restingOrderCount, int breachCount, int otherCount, long cancelCount, PrintWriter out) {
        Engines.warmUpCompiler();
        try (ExchangeDriver driver = new ExchangeDriver(null)) {
            MemoryMaintainer.runMaintained(driver.getEngine(), () -> {
                ReferenceWorkload workload =
                        new ReferenceWorkload(driver, seed, restingOrderCount, EngineBenchmark.Mix.REFERENCE, Set.of());
                workload.setUp();
                workload.createLeveragedAccounts(otherCount);
                for (int i = 0; i < breachCount; i++) {
                    workload.createLeveragedAccount(1 + i % 4, GAP_LEVERAGE, true, 10);
                }
                for (int i = 0; i < WARM_UP_BATCH_COUNT; i++) {
                    workload.executeBatch(BATCH_SIZE);
                }
                workload.drainPendingWork();

                workload.setIndexShift(GAP_BPS);
                workload.reportPrices();
                measurePendingWork("price_gap", workload, out);

                // The makers hold half of the orders, evenly.
                long makerCount = Math.ceilDiv(2 * cancelCount * ReferenceWorkload.MAKER_COUNT, restingOrderCount);
                for (int i = 0; i < Math.min(makerCount, ReferenceWorkload.MAKER_COUNT); i++) {
                    driver.cancelAllOrders(ExchangeDriver.FIRST_ACCOUNT_ID + ReferenceWorkload.MAKER_COUNT - 1 - i);
                }
                measurePendingWork("mass_cancel", workload, out);
            });
            Snapshots.computeDigest(driver.getEngine().freeze());
        }
    }

    private static void measurePendingWork(String name, Workload workload, PrintWriter out) {
        ExchangeDriver driver = workload.driver;
        Engine engine = driver.getEngine();
        ExchangeReplyDecoder before = driver.queryExchange();
        Histogram batchNs = new Histogram(3);
        long busyNs = 0;
        do {
            workload.executeBatch(BATCH_SIZE);
            batchNs.recordValue(driver.getLastBatchNs());
            busyNs += driver.getLastBatchNs();
        } while (engine.hasPendingWork());
        ExchangeReplyDecoder after = driver.queryExchange();
        out.printf(
                "%s: engine_busy_ms=%.1f batch_count=%d %s liquidation_count=%d fill_count=%d removed_order_count=%d%n",
                name,
                busyNs / 1e6,
                batchNs.getTotalCount(),
                EngineBenchmark.formatLatency("batch", batchNs),
                after.liquidationCount() - before.liquidationCount(),
                after.fillCount() - before.fillCount(),
                before.restingOrderCount() - after.restingOrderCount());
    }
}
