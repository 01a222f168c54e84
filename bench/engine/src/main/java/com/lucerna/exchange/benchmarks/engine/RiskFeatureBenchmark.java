package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import java.io.PrintWriter;
import java.util.Set;
import org.HdrHistogram.Histogram;

/**
 * Measures what the risk features cost the matching thread. Two engines replay the two variants of {@link
 * RiskFeatureWorkload} on one thread, and alternate so often that the load of the machine affects both alike.
 */
public final class RiskFeatureBenchmark {
    /** 30 s of log time, and so one funding payment. */
    private static final int COMMAND_COUNT = 6_000_000;

    private static final int BATCH_SIZE = 20;
    private static final int BATCHES_PER_TURN = 1_000;

    private RiskFeatureBenchmark() {}

    private static final class Replay implements AutoCloseable {
        final Engine engine = ExchangeDriver.createEngine();
        final OutputBuffer output = new OutputBuffer(1 << 20);
        final Histogram batchNs = new Histogram(3);
        final RecordedRun run;
        long totalNs;

        Replay(RecordedRun run) {
            this.run = run;
        }

        void timeBatches(int firstOffset) {
            int firstIndex = run.firstMeasuredIndex() + firstOffset;
            for (int index = firstIndex; index < firstIndex + BATCHES_PER_TURN; index++) {
                long startNs = System.nanoTime();
                run.log().executeBatch(index, engine, output);
                long durationNs = System.nanoTime() - startNs;
                batchNs.recordValue(durationNs);
                totalNs += durationNs;
            }
        }

        String formatResult() {
            return "ns_per_command=" + totalNs / COMMAND_COUNT + " " + EngineBenchmark.formatLatency("batch", batchNs);
        }

        @Override
        public void close() {
            engine.close();
        }
    }

    public static void measureCost(long seed, long restingOrderCount, int repeatCount, PrintWriter out) {
        Engines.warmUpCompiler();
        RecordedRun offRun = recordRun(seed, restingOrderCount, /* hasRiskFeatures= */ false, out);
        RecordedRun onRun = recordRun(seed, restingOrderCount, /* hasRiskFeatures= */ true, out);
        for (int i = 0; i < repeatCount; i++) {
            try (Replay off = new Replay(offRun);
                    Replay on = new Replay(onRun)) {
                MemoryMaintainer.runMaintained(
                        () -> off.engine.maintainMemory() + on.engine.maintainMemory(),
                        1,
                        () -> alternateReplays(off, on));
                offRun.checkFinalState(off.engine);
                onRun.checkFinalState(on.engine);
                out.printf(
                        "off: %s%non: %s%ntime_ratio=%.3f%n",
                        off.formatResult(), on.formatResult(), (double) on.totalNs / off.totalNs);
            }
        }
    }

    private static void alternateReplays(Replay off, Replay on) {
        off.run.prepareEngine(off.engine, off.output);
        on.run.prepareEngine(on.engine, on.output);
        for (int offset = 0; offset < COMMAND_COUNT / BATCH_SIZE; offset += BATCHES_PER_TURN) {
            off.timeBatches(offset);
            on.timeBatches(offset);
        }
    }

    private static RecordedRun recordRun(long seed, long restingOrderCount, boolean hasRiskFeatures, PrintWriter out) {
        return RecordedRun.recordRun(
                driver -> new RiskFeatureWorkload(
                        driver,
                        new ReferenceWorkload(driver, seed, restingOrderCount, EngineBenchmark.Mix.REFERENCE, Set.of()),
                        seed,
                        hasRiskFeatures),
                COMMAND_COUNT,
                BATCH_SIZE,
                RulesVersion.CURRENT,
                out);
    }
}
