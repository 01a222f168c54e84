package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.loadgen.report.Report;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.run.ResultFiles;
import com.lucerna.exchange.loadgen.workload.ExternalFault;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Merges the results of separately started processes. */
@Command(
        name = "merge",
        description = "Merge the results of 'control' and of the workers into one report and one promise check.")
final class MergeCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FILE", description = "The workload.")
    private Path file = Path.of("");

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "RESULT",
            description = "Result files, or directories to search for them.")
    private List<Path> resultPaths = new ArrayList<>();

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "The times of all faults, which the checks of P1, P8 and P9 need. An empty file means none.")
    private @Nullable Path faultFile;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private ReportOption reportOption = new ReportOption();

    @Override
    public Integer call() {
        WorkloadSource source = workloadOptions.loadSource(file);
        Workload workload = source.parseWorkload();
        List<ProcessResult> results = ResultFiles.readResults(resultPaths, source);
        List<ExternalFault> faults = faultFile == null
                ? null
                : ExternalFault.readFile(faultFile, results.getFirst().startTimeMs(), workload.getDurationSeconds());
        var report = new Report(workload, results, faults);
        return reportOption.publishReport(
                report, Objects.requireNonNull(spec).commandLine().getOut());
    }
}
