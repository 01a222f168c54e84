package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.run.ProgressFormat;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.worker.LostWorkerAudit;
import com.lucerna.exchange.loadgen.worker.Worker;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** Runs one share of a workload's clients. */
@Command(
        name = "worker",
        description =
                "Run one machine's share of the clients. It talks only to the exchange, and writes a result for 'merge'.")
final class WorkerCommand implements Runnable {
    private static final long SUPERVISED_PROGRESS_MS = 200;
    private static final long PROGRESS_MS = 10_000;

    @Spec
    private @Nullable CommandSpec spec;

    @Mixin
    private ProcessOptions options = new ProcessOptions();

    @Option(names = "--index", required = true, paramLabel = "INDEX", description = "From 0 to the count - 1.")
    private int workerIndex;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Load threads. Default: ${DEFAULT-VALUE}.")
    private int threadCount = 1;

    @Option(
            names = "--cpu-placement",
            arity = "1",
            paramLabel = "true|false",
            description = "Give each busy load thread a CPU of its own, on which it polls.")
    private boolean isCpuPlacementEnabled;

    @Option(
            names = "--accounts-only",
            description =
                    "After the run, for a worker that was lost: read its accounts, so that 'merge' can check P11.")
    private boolean isAccountsOnly;

    @Option(names = "--supervised", hidden = true)
    private boolean isSupervised;

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void run() {
        RunContext context = options.createContext();
        if (workerIndex < 0 || workerIndex >= context.plan().getWorkerCount()) {
            throw new UserInputException("--index=" + workerIndex + " is outside [0, "
                    + (context.plan().getWorkerCount() - 1) + "]");
        }
        if (isAccountsOnly) {
            context.clock().setStartTimeMs(options.parseStartTime().toEpochMilli());
            LostWorkerAudit.readAccounts(context, workerIndex);
            options.writeResult(context, workerIndex, null);
            return;
        }
        LongSupplier startTime =
                isSupervised ? followSupervisor()::join : checkPreloadEndsBefore(options.parseStartTimeMs());
        var worker = new Worker(
                context, workerIndex, ServerOptions.checkCount("--threads", threadCount), isCpuPlacementEnabled);
        PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
        try (ScheduledExecutorService printer = Executors.newSingleThreadScheduledExecutor()) {
            printer.scheduleAtFixedRate(
                    () -> output.println(
                            isSupervised
                                    ? JsonMapper.shared().writeValueAsString(worker.getProgress())
                                    : ProgressFormat.describeProgress(context, List.of(worker.getProgress()))),
                    0,
                    isSupervised ? SUPERVISED_PROGRESS_MS : PROGRESS_MS,
                    TimeUnit.MILLISECONDS);
            options.writeResult(context, workerIndex, worker.runWorkload(startTime));
        }
    }

    /** Returns a supplier of {@code startTimeMs} that throws if the other workers have begun to observe the markets. */
    private static LongSupplier checkPreloadEndsBefore(long startTimeMs) {
        return () -> {
            double lateSeconds = (System.currentTimeMillis() - startTimeMs) / 1e3 + Worker.LEAD_SECONDS;
            if (lateSeconds > 0) {
                throw new UserInputException("The preload ended lateSeconds=" + (float) lateSeconds
                        + " too late; pass a later --start-time");
            }
            return startTimeMs;
        };
    }

    /** Reads the start time from the standard input, and ends the process when the supervisor closes that. */
    private static CompletableFuture<Long> followSupervisor() {
        var startTimeMs = new CompletableFuture<Long>();
        Thread.ofPlatform().daemon().name("supervisor-input").start(() -> {
            try {
                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                        .lines()
                        .forEach(line -> startTimeMs.complete(Long.parseLong(line)));
            } finally {
                Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE);
            }
        });
        return startTimeMs;
    }
}
