package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.report.Report;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.run.LocalRun;
import com.lucerna.exchange.loadgen.run.Topology;
import com.lucerna.exchange.loadgen.run.WorkDirectory;
import com.lucerna.exchange.loadgen.run.WorkDirectory.Retention;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a workload with all its processes on this machine. */
@Command(
        name = "bench",
        description =
                "Run a workload file against a new cluster on this machine, or a running one, and check the promises. The exit code is 3 if one is broken.",
        subcommands = {
            WorkerCommand.class,
            ControlCommand.class,
            MergeCommand.class,
            CallsCommand.class,
            EchoCommand.class,
            EchoServerCommand.class
        })
public final class BenchCommand implements Subcommand, Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "The workload; see docs/benchmarking.md.")
    private @Nullable Path file;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private ReportOption reportOption = new ReportOption();

    @Mixin
    private ServerOptions serverOptions = new ServerOptions();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description =
                    "Drive this running deployment. The run adds markets and funded accounts to it, and sets its epoch length.")
    private @Nullable Path deploymentDirectory;

    @Option(names = "--keep", description = "Keep the run's directory, with the operators' logs and snapshots.")
    private boolean keepsDirectory;

    @Option(names = "--dry-run", description = "Check the file, print what it would run, and start nothing.")
    private boolean isDryRun;

    @Override
    public Integer call() {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        if (file == null) {
            throw new CommandLine.ParameterException(commandLine, "Missing required parameter: 'FILE'");
        }
        WorkloadSource source = workloadOptions.loadSource(file);
        Workload workload = source.parseWorkload();
        Topology topology = serverOptions.chooseTopology(workload);
        String summary = describeRun(new RunPlan(workload, IdOffsets.GENESIS, topology.workerCount()), topology);
        if (isDryRun) {
            commandLine.getOut().println(summary);
            return CommandLine.ExitCode.OK;
        }
        reportOption.checkWritable();
        Consumer<String> printer = commandLine.getErr()::println;
        printer.accept(summary);
        try (WorkDirectory directory = serverOptions.createDirectory(
                "lucerna-bench-", keepsDirectory ? Retention.EVERYTHING : Retention.DIAGNOSTICS)) {
            printer.accept("directory: " + directory.getPath());
            var report = new Report(workload, runWorkload(source, topology, directory, printer));
            if (!keepsDirectory && !report.needsDiagnosis()) {
                directory.setRetention(Retention.NOTHING);
            }
            return reportOption.publishReport(report, commandLine.getOut());
        }
    }

    private List<ProcessResult> runWorkload(
            WorkloadSource source, Topology topology, WorkDirectory directory, Consumer<String> printer) {
        Workload workload = source.parseWorkload();
        Testbed testbed = deploymentDirectory == null
                ? serverOptions.createServers(directory, workload, topology)
                : Testbed.attachTo(Deployment.load(deploymentDirectory));
        List<String> unsupported = testbed.listUnsupported(workload);
        if (!unsupported.isEmpty() && !source.skipsUnsupported()) {
            throw new UserInputException("These cannot be applied; pass --skip-unsupported to run without them:\n  "
                    + String.join("\n  ", unsupported));
        }
        if (testbed.access() == Testbed.Access.OWNED) {
            printer.accept("starting the servers");
            testbed.cluster().start();
        }
        var run = new LocalRun(source, testbed, topology, directory, printer);
        unsupported.forEach(run.getContext().observations()::addSkippedFeature);
        printer.accept("listing markets and funding accounts");
        run.getController().setUpExchange();
        run.runLoad();
        return run.collectResults();
    }

    private static String describeRun(RunPlan plan, Topology topology) {
        Workload workload = plan.getWorkload();
        return "%s: %,d sessions, %,d accounts, %d markets, %,d resting orders, %,.0f messages in %.0f s, %d events%n%s"
                .formatted(
                        workload.name(),
                        plan.getRoles().getSessionCount(),
                        plan.getRoles().getSweeperIndex(),
                        workload.markets().size(),
                        plan.getPreloadOrderCount(),
                        workload.phases().stream()
                                .mapToDouble(Workload.Phase::getMessageCount)
                                .sum(),
                        workload.getDurationSeconds(),
                        workload.events().size(),
                        topology);
    }
}
