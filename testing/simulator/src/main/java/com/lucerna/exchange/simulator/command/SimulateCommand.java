package com.lucerna.exchange.simulator.command;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.checker.Violation;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import com.lucerna.exchange.simulator.scenario.RunResult;
import com.lucerna.exchange.simulator.scenario.Scenario;
import com.lucerna.exchange.simulator.scenario.Simulation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs seeds in parallel and prints each failure with the command that repeats it. */
@Command(
        name = "simulate",
        description = "Run the operators, gateways and SDK under random faults on a simulated clock, network and disk.")
public final class SimulateCommand implements Subcommand, Callable<Integer> {
    private static final long PROGRESS_INTERVAL_S = 10;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(names = "--count", paramLabel = "K", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds run at once (default: the cores, up to 16).")
    private int threadCount = Simulation.DEFAULT_THREAD_COUNT;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = "One of ${COMPLETION-CANDIDATES} (default: by seed).")
    private @Nullable Scenario scenario;

    @Option(
            names = "--planted-bug",
            paramLabel = "NAME",
            description = "Add a bug that the checks should find: ${COMPLETION-CANDIDATES}.")
    private PlantedBug plantedBug = PlantedBug.NONE;

    @Option(names = "--trace", description = "Print the faults and the servers' logs of one seed.")
    private boolean isTracing;

    @Spec
    private @Nullable CommandSpec spec;

    private final RunTotals totals = new RunTotals();

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (seedCount < 1 || threadCount < 1) {
            throw new UserInputException("count=" + seedCount + " and threads=" + threadCount + " must be at least 1");
        }
        if (isTracing && seedCount != 1) {
            throw new UserInputException("--trace needs --count 1, not count=" + seedCount);
        }

        PrintWriter out = requireNonNull(spec).commandLine().getOut();
        TraceAppender.redirectLogs(isTracing ? out : null);
        long startNs = System.nanoTime();
        var startedCount = new AtomicLong();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Future<?>> workers = new ArrayList<>();
            for (int index = 0; index < Math.min(threadCount, seedCount); index++) {
                workers.add(executor.submit(() -> runSeeds(startedCount, out)));
            }
            executor.shutdown();
            while (!executor.awaitTermination(PROGRESS_INTERVAL_S, TimeUnit.SECONDS)) {
                out.println(totals.formatProgress(seedCount));
                out.flush();
            }
            for (Future<?> worker : workers) {
                worker.get();
            }
        }
        out.println(totals.formatSummary(Duration.ofNanos(System.nanoTime() - startNs)));
        out.flush();
        return totals.hasFailure() ? 1 : 0;
    }

    private void runSeeds(AtomicLong startedCount, PrintWriter out) {
        for (long index; (index = startedCount.getAndIncrement()) < seedCount; ) {
            long seed = firstSeed + index;
            Scenario seedScenario = scenario == null ? Scenario.forSeed(seed) : scenario;
            RunResult result = Simulation.runScenario(seed, seedScenario, plantedBug, isTracing ? out : null);
            totals.addResult(result);
            if (!result.isPassed()) {
                out.println(formatFailure(result, seedScenario));
                out.flush();
            }
        }
    }

    private String formatFailure(RunResult result, Scenario seedScenario) {
        var text = new StringBuilder(
                "FAILED: lucerna simulate --trace --seed " + result.seed() + " --scenario " + seedScenario);
        if (plantedBug != PlantedBug.NONE) {
            text.append(" --planted-bug ").append(plantedBug);
        }
        for (Violation violation : result.violations()) {
            text.append("\n  ")
                    .append(violation.promise())
                    .append(' ')
                    .append(violation.examples().getFirst());
        }
        return text.toString();
    }
}
