package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.HdrHistogram.Histogram;

/** Measures {@link Engine#executeBatches} for several thread counts in turn. Every run must give the same outputs and the recorded state. */
public final class ThreadBenchmark {

    private ThreadBenchmark() {}

    public static void measureThroughput(
            EngineBenchmark.Settings settings,
            List<Integer> threadCounts,
            int listBytes,
            int repeatCount,
            PrintWriter out) {
        RecordedRun run = settings.recordRun(out);
        List<BatchList> lists = run.log().createLists(run.firstMeasuredIndex(), listBytes);
        Set<Long> checksums = new HashSet<>();
        for (int i = 0; i < repeatCount; i++) {
            for (int threadCount : threadCounts) {
                try (Engine engine = ExchangeDriver.createEngine()) {
                    engine.setThreadCount(threadCount);
                    MemoryMaintainer.runMaintained(engine, () -> {
                        OutputBuffer output = new OutputBuffer(4 << 20);
                        run.prepareEngine(engine, output);
                        CRC32C checksum = new CRC32C();
                        Histogram listNs = new Histogram(3);
                        long elapsedNs = timeLists(lists, engine, output, checksum, listNs);
                        checksums.add(checksum.getValue());
                        out.printf(
                                "threads=%d commands_per_s=%.0f output_crc32c=%08x %s %s%n",
                                threadCount,
                                settings.commandCount() * 1e9 / elapsedNs,
                                checksum.getValue(),
                                EngineBenchmark.formatLatency("list", listNs),
                                engine.getWindowStatistics());
                    });
                    run.checkFinalState(engine);
                }
                if (checksums.size() > 1) {
                    throw new IllegalStateException("the outputs differ: threadCount=" + threadCount);
                }
            }
        }
    }

    /** Returns the time of the engine alone. */
    private static long timeLists(
            List<BatchList> lists, Engine engine, OutputBuffer output, CRC32C checksum, Histogram listNs) {
        long elapsedNs = 0;
        for (BatchList list : lists) {
            output.clear();
            long startNs = System.nanoTime();
            int executedCount = engine.executeBatches(list, output);
            long durationNs = System.nanoTime() - startNs;
            listNs.recordValue(durationNs);
            elapsedNs += durationNs;
            if (executedCount != list.getBatchCount()) {
                throw new IllegalStateException("a list had too many outputs: executedCount=" + executedCount);
            }
            checksum.update(output.getArray(), 0, output.getLength());
        }
        return elapsedNs;
    }
}
