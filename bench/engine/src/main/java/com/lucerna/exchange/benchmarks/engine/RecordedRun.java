package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import java.io.PrintWriter;
import java.util.function.Function;

/**
 * A workload's batches, generated against one engine so that they can be timed on others.
 *
 * @param firstMeasuredIndex the first batch after set-up and warm-up
 * @param stateDigest the digest of the generating engine's final state
 */
record RecordedRun(BatchLog log, int firstMeasuredIndex, String stateDigest) {
    /** Generates {@code commandCount / 2} commands of warm-up and {@code commandCount} to measure. */
    static RecordedRun recordRun(
            Function<ExchangeDriver, Workload> workloadFactory,
            long commandCount,
            int batchSize,
            int rulesVersion,
            PrintWriter out) {
        BatchLog log = new BatchLog();
        try (ExchangeDriver driver = new ExchangeDriver(log, rulesVersion)) {
            Workload workload = workloadFactory.apply(driver);
            workload.setUp();
            out.println("set-up: results=" + driver.getCountByResultCode());
            executeCommands(workload, commandCount / 2, batchSize);
            int firstMeasuredIndex = log.getBatchCount();
            long initialFillCount = driver.queryExchange().fillCount();
            driver.getCountByResultCode().clear();
            executeCommands(workload, commandCount, batchSize);
            Engine engine = driver.getEngine();
            out.printf(
                    "measured: results=%s fill_count=%d resting_order_count=%d state_bytes=%d%n",
                    driver.getCountByResultCode(),
                    driver.queryExchange().fillCount() - initialFillCount,
                    engine.getRestingOrderCount(),
                    engine.getStateBytes());
            return new RecordedRun(log, firstMeasuredIndex, Snapshots.computeDigest(engine.freeze()));
        }
    }

    /** Executes the set-up and warm-up batches on a new engine. */
    void prepareEngine(Engine engine, OutputBuffer output) {
        for (int index = 0; index < firstMeasuredIndex; index++) {
            log.executeBatch(index, engine, output);
        }
    }

    void checkFinalState(Engine engine) {
        String actualDigest = Snapshots.computeDigest(engine.freeze());
        if (!actualDigest.equals(stateDigest)) {
            throw new IllegalStateException("the replay diverged: digest=" + actualDigest + " expected=" + stateDigest);
        }
    }

    private static void executeCommands(Workload workload, long commandCount, int batchSize) {
        for (long count = 0; count < commandCount; count += batchSize) {
            workload.executeBatch(batchSize);
        }
    }
}
