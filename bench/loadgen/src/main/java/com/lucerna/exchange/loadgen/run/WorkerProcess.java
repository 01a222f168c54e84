package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.worker.Progress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A worker as a child process. It prints its progress as lines of JSON, reads the start time from its standard input,
 * and exits when that closes.
 */
final class WorkerProcess implements AutoCloseable {
    private static final long BASE_HEAP_MIB = 768;
    private static final long HEAP_BYTES_PER_ORDER = 128;
    private static final long HEAP_BYTES_PER_SESSION = 20_000;

    private final int workerIndex;
    private final Process process;
    private final Path resultFile;
    private volatile Progress progress = new Progress(Progress.Stage.WAITING_FOR_SETUP, 0, 0, List.of());

    /** {@code workloadArguments} are the workload's file and options. */
    WorkerProcess(
            RunContext context,
            Topology topology,
            List<String> workloadArguments,
            int workerIndex,
            Path workDirectory) {
        this.workerIndex = workerIndex;
        resultFile = workDirectory.resolve("worker-" + workerIndex + ProcessResult.FILE_SUFFIX);
        IdOffsets offsets = context.plan().getOffsets();
        List<String> arguments = new ArrayList<>(List.of(
                "bench",
                "worker",
                "--supervised",
                "--dir=" + context.deployment().directory(),
                "--index=" + workerIndex,
                "--count=" + topology.workerCount(),
                "--threads=" + topology.threadCount(),
                "--cpu-placement=" + topology.isCpuPlacementEnabled(),
                "--id-offsets=" + offsets.accountId() + "," + offsets.keyId() + "," + offsets.marketId(),
                "--max-result-bytes=" + ResultFiles.UNLIMITED_BYTES,
                "--output=" + resultFile));
        arguments.addAll(workloadArguments);
        try {
            process = CpuPlacement.startProcess(new ProcessBuilder(prependSetsid(JavaLauncher.forThisBuild()
                            .withOptions(listJvmOptions(context.plan(), topology))
                            .createCommandLine(arguments)))
                    .redirectError(ProcessBuilder.Redirect.INHERIT));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start workerIndex=" + workerIndex, e);
        }
        Thread.ofPlatform().daemon().name("worker-output-" + workerIndex).start(this::readProgress);
    }

    /** The kernel gives each session one share of CPU time, which the polling threads of all workers would dilute. */
    private static List<String> prependSetsid(List<String> command) {
        return Stream.concat(Stream.of("setsid"), command.stream()).toList();
    }

    Progress getProgress() {
        return progress;
    }

    /** Returns whether the worker has written its result. Throws if it has failed. */
    boolean hasFinished() {
        if (!process.isAlive() && process.exitValue() != 0) {
            throw new UserInputException("workerIndex=" + workerIndex + " failed with exitCode=" + process.exitValue());
        }
        return !process.isAlive();
    }

    void sendStartTime(long startTimeMs) {
        try {
            Writer input = process.outputWriter(StandardCharsets.UTF_8);
            input.write(startTimeMs + "\n");
            input.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write to workerIndex=" + workerIndex, e);
        }
    }

    ProcessResult readResult() {
        return ProcessResult.readFile(resultFile);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /** ZGC never pauses a load thread for long, and touching the heap ahead keeps page faults out of the run. */
    private static List<String> listJvmOptions(RunPlan plan, Topology topology) {
        long dataBytes = plan.getPreloadOrderCount() * HEAP_BYTES_PER_ORDER
                + plan.getRoles().getSessionCount() * HEAP_BYTES_PER_SESSION;
        long heapMib = BASE_HEAP_MIB + (dataBytes >> 20) / topology.workerCount();
        List<String> options = new ArrayList<>(List.of(
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=2",
                "-XX:-ZProactive",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-Xmx" + 4 * heapMib + "m"));
        options.addAll(JavaLauncher.COLD_BRANCH_OPTIONS);
        if (topology.isCpuPlacementEnabled()) {
            options.addAll(List.of("-Xms" + heapMib + "m", "-XX:+AlwaysPreTouch"));
        }
        String extraOptions = Objects.requireNonNullElse(System.getenv("LUCERNA_WORKER_OPTIONS"), "")
                .strip();
        if (!extraOptions.isEmpty()) {
            options.addAll(List.of(extraOptions.split("\\s+", -1)));
        }
        return options;
    }

    private void readProgress() {
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line; (line = output.readLine()) != null; ) {
                // The JVM writes its own warnings to the same stream.
                if (line.startsWith("{")) {
                    progress = JsonMapper.shared().readValue(line, Progress.class);
                }
            }
        } catch (IOException _) {
            // The process has been ended, which hasFinished reports.
        }
    }
}
