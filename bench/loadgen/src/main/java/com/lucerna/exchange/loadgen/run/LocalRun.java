package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.loadgen.control.Administrator;
import com.lucerna.exchange.loadgen.control.Controller;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.session.RunClock;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.worker.Progress;
import com.lucerna.exchange.loadgen.worker.Worker;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the controller in this process and the workers as its children, against running servers. */
public final class LocalRun {
    private static final double POLL_SECONDS = 0.1;
    /** The workers publish a second's figures 1.4 s after its start, so lines are printed late in each second. */
    private static final double PRINT_OFFSET_SECONDS = 0.85;

    private static final double START_DELAY_SECONDS = Worker.LEAD_SECONDS + 0.5;

    private final WorkloadSource source;
    private final RunContext context;
    private final Controller controller;
    private final List<WorkerProcess> workers = new ArrayList<>();
    private final Consumer<String> progressPrinter;
    private long lastPrintSecond = Long.MIN_VALUE;
    private String lastLine = "";

    /** Starts the workers, which wait for {@link Controller#setUpExchange}. {@code directory} ends every process. */
    public LocalRun(
            WorkloadSource source,
            Testbed testbed,
            Topology topology,
            WorkDirectory directory,
            Consumer<String> progressPrinter) {
        this.source = source;
        this.progressPrinter = progressPrinter;
        Deployment deployment = testbed.cluster().getDeployment();
        var plan = new RunPlan(source.parseWorkload(), Administrator.readOffsets(deployment), topology.workerCount());
        context = RunContext.createContext(plan, deployment);
        Path workloadFile = directory.getPath().resolve("workload.toml");
        ResultFiles.writeFile(workloadFile, source.text().getBytes(StandardCharsets.UTF_8));
        List<String> arguments =
                new ArrayList<>(List.of(workloadFile.toString(), "--skip-unsupported", "--scale=" + source.scale()));
        source.overrides().forEach(override -> arguments.add("--set=" + override));
        for (int index = 0; index < topology.workerCount(); index++) {
            workers.add(
                    directory.addResource(new WorkerProcess(context, topology, arguments, index, directory.getPath())));
        }
        controller = directory.addResource(new Controller(context, testbed));
    }

    public RunContext getContext() {
        return context;
    }

    public Controller getController() {
        return controller;
    }

    /** Waits for the preload, and runs the workload until the workers and the events have ended. */
    public void runLoad() {
        waitUntil(() -> workers.stream().allMatch(worker -> worker.getProgress().stage() == Progress.Stage.READY));
        long startTimeMs = System.currentTimeMillis() + (long) (START_DELAY_SECONDS * 1e3);
        context.clock().setStartTimeMs(startTimeMs);
        workers.forEach(worker -> worker.sendStartTime(startTimeMs));
        CompletableFuture<Boolean> events = controller.startRun();
        waitUntil(() -> events.isDone() && workers.stream().allMatch(WorkerProcess::hasFinished));
    }

    /** Makes the controller's final checks, and returns the results of all processes. */
    public List<ProcessResult> collectResults() {
        controller.finishRun(progressPrinter);
        ProcessResult ownResult = ResultFiles.createResult(
                context, source, ProcessResult.CONTROLLER_INDEX, null, ResultFiles.UNLIMITED_BYTES);
        return Stream.concat(Stream.of(ownResult), workers.stream().map(WorkerProcess::readResult))
                .toList();
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            controller.checkFailure();
            workers.forEach(WorkerProcess::hasFinished);
            long second = (long) Math.floor(context.clock().getRunSeconds() - PRINT_OFFSET_SECONDS);
            if (second != lastPrintSecond) {
                lastPrintSecond = second;
                String line = ProgressFormat.describeProgress(
                        context,
                        workers.stream().map(WorkerProcess::getProgress).toList());
                if (!line.equals(lastLine)) {
                    progressPrinter.accept(line);
                }
                lastLine = line;
            }
            RunClock.sleepSeconds(POLL_SECONDS);
        }
    }
}
