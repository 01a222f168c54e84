package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.run.ResultFiles;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that the controller and the workers of a run on several machines share. */
final class ProcessOptions {
    @Parameters(paramLabel = "FILE", description = "The workload.")
    private Path file = Path.of("");

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(names = "--count", required = true, paramLabel = "COUNT", description = "The number of workers.")
    private int workerCount;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "Time 0, in Unix seconds or ISO 8601. The set-up and the preload must end 3 s earlier.")
    private String startTime = "";

    @Option(
            names = "--id-offsets",
            split = ",",
            paramLabel = "ACCOUNT,KEY,MARKET",
            hideParamSyntax = true,
            description = "The highest ids in use, if the deployment is not new. The controller's error names them.")
    private int[] idOffsets = {};

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "The result, named *.result.")
    private Path outputFile = Path.of("");

    @Option(
            names = "--max-result-bytes",
            paramLabel = "BYTES",
            description = "Lower the precision of the result until it fits. Default: ${DEFAULT-VALUE}.")
    private int maxResultBytes = 48_000;

    private @Nullable WorkloadSource source;

    RunContext createContext() {
        if (idOffsets.length != 0 && idOffsets.length != 3) {
            throw new UserInputException("--id-offsets=" + Arrays.toString(idOffsets) + " is not three numbers");
        }
        IdOffsets offsets =
                idOffsets.length == 0 ? IdOffsets.GENESIS : new IdOffsets(idOffsets[0], idOffsets[1], idOffsets[2]);
        source = workloadOptions.loadSource(file);
        var plan = new RunPlan(source.parseWorkload(), offsets, ServerOptions.checkCount("--count", workerCount));
        return RunContext.createContext(plan, deploymentOption.loadDeployment());
    }

    /** Returns the start time, which must lie ahead, in Unix milliseconds. */
    long parseStartTimeMs() {
        Instant start = parseStartTime();
        if (start.isBefore(Instant.now())) {
            throw new UserInputException("--start-time=" + start + " has passed; it is now " + Instant.now());
        }
        return start.toEpochMilli();
    }

    Instant parseStartTime() {
        try {
            return startTime.matches("[0-9]{1,11}")
                    ? Instant.ofEpochSecond(Long.parseLong(startTime))
                    : Instant.parse(startTime);
        } catch (DateTimeParseException e) {
            throw new UserInputException(
                    "--start-time=" + startTime + " is neither Unix seconds nor an ISO 8601 instant", e);
        }
    }

    void writeResult(RunContext context, int workerIndex, @Nullable LoadRecorder recorder) {
        ResultFiles.writeFile(
                outputFile,
                ResultFiles.createResult(context, Objects.requireNonNull(source), workerIndex, recorder, maxResultBytes)
                        .encodeFile());
    }
}
