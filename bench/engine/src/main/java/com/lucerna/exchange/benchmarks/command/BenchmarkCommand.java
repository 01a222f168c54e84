package com.lucerna.exchange.benchmarks.command;

import com.lucerna.exchange.benchmarks.engine.BuildComparison;
import com.lucerna.exchange.benchmarks.engine.CheckpointBenchmark;
import com.lucerna.exchange.benchmarks.engine.ClusterLog;
import com.lucerna.exchange.benchmarks.engine.DeterminismRun;
import com.lucerna.exchange.benchmarks.engine.EngineBenchmark;
import com.lucerna.exchange.benchmarks.engine.EngineRunner;
import com.lucerna.exchange.benchmarks.engine.Feature;
import com.lucerna.exchange.benchmarks.engine.RiskFeatureBenchmark;
import com.lucerna.exchange.benchmarks.engine.StressBenchmark;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code lucerna benchmark}: measurements of the engine alone, in this process. */
@Command(name = "benchmark", description = "Measures the engine alone, with no network or disk.")
public final class BenchmarkCommand implements Subcommand {
    private static final int MAX_BATCH_SIZE = 10_000;

    private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

    @Option(names = "--seed", scope = ScopeType.INHERIT, description = "Seed of the generator (default: 1).")
    long seed = 1;

    /** The options that describe a recording. */
    static final class WorkloadOptions {
        @Option(
                names = "--mix",
                description =
                        "exchange-core, reference, scattered, margin-limit, hot-market or quoting (default: reference).")
        String mixName = "reference";

        @Option(names = "--resting-orders", description = "Default: 1,200,000 for exchange-core, else 16,000,000.")
        @Nullable
        Long restingOrderCount;

        @Option(names = "--commands", description = "Measured commands, after half as many to warm up.")
        long commandCount = 10_000_000;

        @Option(names = "--batch-size", description = "Commands in a batch (default: 256).")
        int batchSize = 256;

        @Option(
                names = "--features",
                split = ",",
                paramLabel = "FEATURE",
                description = "Any of ${COMPLETION-CANDIDATES}; not exchange-core.")
        Set<Feature> features = EnumSet.noneOf(Feature.class);

        EngineBenchmark.Settings createSettings(long seed) {
            EngineBenchmark.Mix mix;
            try {
                mix = EngineBenchmark.Mix.valueOf(
                        mixName.toUpperCase(Locale.ROOT).replace('-', '_'));
            } catch (IllegalArgumentException _) {
                throw new UserInputException("--mix=" + mixName
                        + " is not exchange-core, reference, scattered, margin-limit, hot-market or quoting");
            }
            checkPositive("--commands", commandCount);
            if (batchSize < 1 || batchSize > MAX_BATCH_SIZE) {
                throw new UserInputException("--batch-size=" + batchSize + " is outside [1, " + MAX_BATCH_SIZE + "]");
            }
            long orderCount = restingOrderCount == null ? mix.getDefaultRestingOrderCount() : restingOrderCount;
            return new EngineBenchmark.Settings(mix, seed, orderCount, commandCount, batchSize, features);
        }
    }

    @Command(name = "engine", description = "Measures commands per second and batch latency on one thread.")
    void measureEngine(
            @Mixin WorkloadOptions options,
            @Option(names = "--repeats", defaultValue = "3", description = "Timed runs (default: 3).")
                    int repeatCount) {
        EngineBenchmark.measureThroughput(options.createSettings(seed), repeatCount, out);
    }

    @Command(
            name = "compare",
            description =
                    "Times other builds and this one on a recorded cluster log or a mix. The exit code is 1 if their outputs or states differ.")
    int compareBuilds(
            @Parameters(
                            paramLabel = "BASELINE",
                            arity = "1..*",
                            description =
                                    "The lucerna.jar, or the class path, of another build. Times are relative to the first.")
                    List<String> baselines,
            @Option(
                            names = "--log",
                            paramLabel = "DIRECTORY",
                            description = "A stopped deployment, such as 'bench --keep' leaves. Default: the mix.")
                    @Nullable
                    Path deploymentDirectory,
            @Option(
                            names = "--skip-messages",
                            defaultValue = "0",
                            description = "The log's first messages, which the total leaves out (default: 0).")
                    long skippedMessageCount,
            @Option(
                            names = "--row-messages",
                            defaultValue = "1000000",
                            description = "Messages in each printed row (default: 1,000,000).")
                    long rowMessageCount,
            @Option(names = "--rules-version", description = "Default: that of the log, or this build's.") @Nullable
                    Integer rulesVersion,
            @Mixin WorkloadOptions options) {
        checkPositive("--row-messages", rowMessageCount);
        var comparison = new BuildComparison(baselines, out);
        if (deploymentDirectory == null) {
            return EngineBenchmark.compareBuilds(
                            options.createSettings(seed),
                            comparison,
                            Objects.requireNonNullElse(rulesVersion, RulesVersion.CURRENT),
                            rowMessageCount,
                            out)
                    ? 0
                    : 1;
        }
        try (var log = new ClusterLog(deploymentDirectory)) {
            EngineRunner.Start start =
                    rulesVersion == null ? log.getStart() : log.getStart().withRulesVersion(rulesVersion);
            return comparison.compareBuilds(start, log.readBatches(), skippedMessageCount, rowMessageCount) ? 0 : 1;
        }
    }

    @Command(name = "checkpoint", description = "Measures latency during a checkpoint, and the time of a restore.")
    void measureCheckpoint(
            @Mixin WorkloadOptions options,
            @Option(names = "--rate", defaultValue = "200000", description = "Commands a second.") int ratePerS,
            @Option(names = "--repeats", defaultValue = "3", description = "Timed runs (default: 3).")
                    int repeatCount) {
        checkPositive("--rate", ratePerS);
        CheckpointBenchmark benchmark = new CheckpointBenchmark(options.createSettings(seed), ratePerS, out);
        for (int i = 0; i < repeatCount; i++) {
            for (CheckpointBenchmark.Design design : CheckpointBenchmark.Design.values()) {
                benchmark.measureCheckpoint(design);
            }
        }
        benchmark.measureRestore();
    }

    @Command(name = "stress", description = "Measures a liquidation cascade and a mass cancel.")
    void measureStress(
            @Option(names = "--resting-orders", defaultValue = "16000000") long restingOrderCount,
            @Option(names = "--breached-accounts", defaultValue = "20000") int breachCount,
            @Option(
                            names = "--other-accounts",
                            defaultValue = "0",
                            description = "Further accounts with positions, which keep their margin.")
                    int otherCount,
            @Option(names = "--cancelled-orders", defaultValue = "1000000") long cancelCount) {
        checkPositive("--resting-orders", restingOrderCount);
        StressBenchmark.measureStress(seed, restingOrderCount, breachCount, otherCount, cancelCount, out);
    }

    @Command(
            name = "risk-features",
            description = "Compares the reference mix with and without risk scans, funding, stops and timers.")
    void measureRiskFeatures(
            @Option(names = "--resting-orders", defaultValue = "16000000") long restingOrderCount,
            @Option(names = "--repeats", defaultValue = "3") int repeatCount) {
        checkPositive("--resting-orders", restingOrderCount);
        RiskFeatureBenchmark.measureCost(seed, restingOrderCount, repeatCount, out);
    }

    @Command(name = "determinism", description = "Compares one fill-heavy history in differently configured JVMs.")
    int compareJvms(@Option(names = "--fills", defaultValue = "1000000000") long fillCount)
            throws IOException, InterruptedException {
        checkPositive("--fills", fillCount);
        return DeterminismRun.compareVariants(seed, fillCount, out) ? 0 : 1;
    }

    private static void checkPositive(String optionName, long value) {
        if (value <= 0) {
            throw new UserInputException(optionName + "=" + value + " is not positive");
        }
    }
}
