package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures what a checkpoint costs the matching thread. Batches are due at a fixed rate, and a batch's latency runs from
 * its due time. The checkpoint starts a quarter of the way through, and is encoded and hashed but not written.
 */
public final class CheckpointBenchmark {
    /** The ways to get a consistent state without pausing the matching thread. */
    public enum Design {
        COPY_ON_WRITE,
        /** A second engine executes every batch on its own thread, and pauses to encode its state. */
        SECOND_ENGINE
    }

    private final RecordedRun run;
    private final double batchIntervalNs;
    private final int checkpointIndex;
    private final PrintWriter out;
    private volatile int executedIndex;
    private volatile boolean isEncoding;

    public CheckpointBenchmark(EngineBenchmark.Settings settings, int ratePerS, PrintWriter out) {
        this.out = out;
        run = settings.recordRun(out);
        batchIntervalNs = 1e9 * settings.batchSize() / ratePerS;
        checkpointIndex = run.firstMeasuredIndex() + (run.log().getBatchCount() - run.firstMeasuredIndex()) / 4;
    }

    /** Runs the recording once with one checkpoint. */
    public void measureCheckpoint(Design design) {
        try (Engine engine = ExchangeDriver.createEngine();
                Engine secondEngine = ExchangeDriver.createEngine()) {
            MemoryMaintainer.runMaintained(engine, () -> {
                OutputBuffer output = new OutputBuffer(1 << 20);
                run.prepareEngine(engine, output);
                long initialResidentMib = readResidentMib();
                executedIndex = run.firstMeasuredIndex() - 1;
                CompletableFuture<Void> follower = CompletableFuture.completedFuture(null);
                if (design == Design.SECOND_ENGINE) {
                    run.prepareEngine(secondEngine, output);
                    follower = CompletableFuture.runAsync(() -> followBatches(secondEngine));
                }
                out.println("design=" + design);
                executePaced(engine, output, design);
                follower.join();
                out.println("  added_resident_mib=" + (readResidentMib() - initialResidentMib));
            });
            run.checkFinalState(engine);
        }
    }

    private void followBatches(Engine secondEngine) {
        OutputBuffer output = new OutputBuffer(1 << 20);
        long executeNs = 0;
        for (int index = run.firstMeasuredIndex(); index < run.log().getBatchCount(); index++) {
            while (executedIndex < index) {
                LockSupport.parkNanos(1_000_000);
            }
            if (index == checkpointIndex) {
                isEncoding = true;
                encodeState(secondEngine.freeze());
            }
            long startNs = System.nanoTime();
            run.log().executeBatch(index, secondEngine, output);
            executeNs += System.nanoTime() - startNs;
        }
        out.printf("  second_engine_busy_s=%.2f%n", executeNs / 1e9);
    }

    private void executePaced(Engine engine, OutputBuffer output, Design design) {
        Histogram duringNs = new Histogram(3);
        Histogram outsideNs = new Histogram(3);
        CompletableFuture<Void> encoder = CompletableFuture.completedFuture(null);
        long freezeNs = 0;
        long busyNs = 0;
        long startNs = System.nanoTime();
        for (int index = run.firstMeasuredIndex(); index < run.log().getBatchCount(); index++) {
            long dueNs = startNs + (long) ((index - run.firstMeasuredIndex()) * batchIntervalNs);
            while (System.nanoTime() < dueNs) {
                Thread.onSpinWait();
            }
            long batchStartNs = System.nanoTime();
            if (index == checkpointIndex && design == Design.COPY_ON_WRITE) {
                // Taking this branch deoptimizes the loop, which is not a cost of the freeze.
                long freezeStartNs = System.nanoTime();
                FrozenState state = engine.freeze();
                freezeNs = System.nanoTime() - freezeStartNs;
                isEncoding = true;
                encoder = CompletableFuture.runAsync(() -> encodeState(state));
            }
            run.log().executeBatch(index, engine, output);
            long endNs = System.nanoTime();
            busyNs += endNs - batchStartNs;
            (isEncoding ? duringNs : outsideNs).recordValue(endNs - dueNs);
            executedIndex = index;
        }
        encoder.join();
        out.printf("  freeze_us=%.1f matching_busy_s=%.2f%n", freezeNs / 1e3, busyNs / 1e9);
        out.println("  " + EngineBenchmark.formatLatency("outside", outsideNs));
        out.println("  " + EngineBenchmark.formatLatency("during", duringNs));
    }

    private void encodeState(FrozenState state) {
        long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        Snapshots.computeDigest(state);
        isEncoding = false;
        long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
        out.printf("  encode_and_hash_cpu_s=%.2f%n", cpuNs / 1e9);
    }

    /** Times a restore of the recording's final state from chunks in memory. */
    public void measureRestore() {
        List<byte[]> chunks;
        try (Engine engine = ExchangeDriver.createEngine()) {
            OutputBuffer output = new OutputBuffer(1 << 20);
            for (int index = 0; index < run.log().getBatchCount(); index++) {
                run.log().executeBatch(index, engine, output);
            }
            chunks = Snapshots.encodeChunks(engine.freeze());
        }
        long startNs = System.nanoTime();
        try (Engine engine = Snapshots.restoreEngine(chunks, RulesVersion.CURRENT)) {
            out.printf(
                    "restore_s=%.2f snapshot_bytes=%d%n",
                    (System.nanoTime() - startNs) / 1e9,
                    chunks.stream().mapToLong(chunk -> chunk.length).sum());
            run.checkFinalState(engine);
        }
    }

    private static long readResidentMib() {
        try {
            long pageCount =
                    Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", 3)[1]);
            return (pageCount * 4096) >> 20;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
