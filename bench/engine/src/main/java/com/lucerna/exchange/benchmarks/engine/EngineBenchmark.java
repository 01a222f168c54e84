package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Measures the commands per second of one matching thread, sessions, margin checks and all outputs included. */
public final class EngineBenchmark {
    /** The command mixes. */
    public enum Mix {
        EXCHANGE_CORE(1_200_000),
        REFERENCE(16_000_000),
        /** The reference mix, with every cancel and amend aimed at a uniformly drawn old order of the sender. */
        SCATTERED(16_000_000),
        /** Traders at their margin limit in many markets send half of the commands, prices move, and many orders trade. */
        MARGIN_LIMIT(4_000_000),
        /** The same, with 70% of the commands in one market. */
        HOT_MARKET(4_000_000),
        /** The reference mix with client order ids, dead-man switches, stops, and mass quotes with protection. */
        QUOTING(16_000_000);

        private final long defaultRestingOrderCount;

        Mix(long defaultRestingOrderCount) {
            this.defaultRestingOrderCount = defaultRestingOrderCount;
        }

        public long getDefaultRestingOrderCount() {
            return defaultRestingOrderCount;
        }
    }

    /** What to generate; {@code features} apply to all mixes but exchange-core. */
    public record Settings(
            Mix mix, long seed, long restingOrderCount, long commandCount, int batchSize, Set<Feature> features) {
        RecordedRun recordRun(PrintWriter out) {
            return recordRun(RulesVersion.CURRENT, out);
        }

        RecordedRun recordRun(int rulesVersion, PrintWriter out) {

            Function<ExchangeDriver, Workload> workloadFactory = driver -> switch (mix) {
                case EXCHANGE_CORE -> new ExchangeCoreWorkload(driver, seed, restingOrderCount);
                case QUOTING -> {
                    Set<Feature> quotingFeatures = EnumSet.of(Feature.CLIENT_ORDER_IDS);
                    quotingFeatures.addAll(features);
                    yield new QuotingWorkload(
                            driver, new ReferenceWorkload(driver, seed, restingOrderCount, mix, quotingFeatures), seed);
                }
                default -> new ReferenceWorkload(driver, seed, restingOrderCount, mix, features);
            };
            out.println(this);
            Engines.warmUpCompiler();
            return RecordedRun.recordRun(workloadFactory, commandCount, batchSize, rulesVersion, out);
        }
    }

    private EngineBenchmark() {}

    /** Replays one recording on {@code repeatCount} new engines, and checks each final state. */
    public static void measureThroughput(Settings settings, int repeatCount, PrintWriter out) {
        RecordedRun run = settings.recordRun(out);
        for (int i = 0; i < repeatCount; i++) {
            try (Engine engine = ExchangeDriver.createEngine()) {
                MemoryMaintainer.runMaintained(engine, () -> timeBatches(run, engine, out));
                run.checkFinalState(engine);
            }
        }
    }

    /** Compares the measured part of one recording, and returns whether the builds agree. */
    public static boolean compareBuilds(
            Settings settings, BuildComparison comparison, int rulesVersion, long rowMessageCount, PrintWriter out) {
        RecordedRun run = settings.recordRun(rulesVersion, out);
        long setUpCount = IntStream.range(0, run.firstMeasuredIndex())
                .mapToLong(run.log()::getCommandCount)
                .sum();
        Genesis genesis = ExchangeDriver.GENESIS;
        var start = new EngineRunner.Start(
                genesis.getExchangeId(),
                HexFormat.of().formatHex(genesis.getAdminPublicKey()),
                genesis.getEpochLengthMs(),
                rulesVersion);
        return comparison.compareBuilds(start, run.log().copyBatches(), setUpCount, rowMessageCount);
    }

    private static void timeBatches(RecordedRun run, Engine engine, PrintWriter out) {
        OutputBuffer output = new OutputBuffer(1 << 20);
        run.prepareEngine(engine, output);
        Histogram batchNs = new Histogram(3);
        long commandCount = 0;
        long outputBytes = 0;
        long startNs = System.nanoTime();
        long previousNs = startNs;
        for (int index = run.firstMeasuredIndex(); index < run.log().getBatchCount(); index++) {
            run.log().executeBatch(index, engine, output);
            long nowNs = System.nanoTime();
            batchNs.recordValue(nowNs - previousNs);
            previousNs = nowNs;
            commandCount += run.log().getCommandCount(index);
            outputBytes += output.getLength();
        }
        out.printf(
                "commands_per_s=%.0f output_bytes_per_command=%d %s%n",
                commandCount * 1e9 / (previousNs - startNs),
                outputBytes / commandCount,
                formatLatency("batch", batchNs));
    }

    static String formatLatency(String name, Histogram latencyNs) {
        return "%1$s_p50_us=%2$.1f %1$s_p99_us=%3$.1f %1$s_p999_us=%4$.1f %1$s_max_us=%5$.1f"
                .formatted(
                        name,
                        latencyNs.getValueAtPercentile(50) / 1e3,
                        latencyNs.getValueAtPercentile(99) / 1e3,
                        latencyNs.getValueAtPercentile(99.9) / 1e3,
                        latencyNs.getMaxValue() / 1e3);
    }
}
