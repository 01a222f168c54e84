package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.loadgen.calls.CallTimer;
import com.lucerna.exchange.loadgen.calls.CallsExchange;
import com.lucerna.exchange.loadgen.run.WorkDirectory;
import com.lucerna.exchange.settlement.FundingRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times single calls against a new cluster. */
@Command(name = "calls", description = "Time single calls through the SDK, REST and this command line.")
final class CallsCommand implements Callable<Integer> {
    private static final long EPOCH_LENGTH_MS = 3_600_000;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = "--orders",
            paramLabel = "COUNT",
            description = "The open orders of one account in one market. Default: ${DEFAULT-VALUE}.")
    private int orderCount = 100;

    @Option(
            names = "--accounts",
            paramLabel = "COUNT",
            description = "The accounts with a withdrawal to claim. Default: ${DEFAULT-VALUE}.")
    private int accountCount = 200;

    @Option(
            names = "--duration-ms",
            paramLabel = "MS",
            description = "How long each call is repeated. Default: ${DEFAULT-VALUE}.")
    private long durationMs = 3_000;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The lucerna script to time. Default: this jar in a plain JVM, which starts more slowly.")
    private @Nullable Path launcher;

    @Override
    public Integer call() throws IOException {
        ServerOptions.checkCount("--orders", orderCount);
        if (ServerOptions.checkCount("--accounts", accountCount) >= FundingRequest.MAX_GRANT_COUNT) {
            throw new UserInputException(
                    "--accounts=" + accountCount + " must be below " + FundingRequest.MAX_GRANT_COUNT);
        }
        try (var directory = new WorkDirectory(
                Path.of(System.getProperty("java.io.tmpdir")), "lucerna-calls-", WorkDirectory.Retention.NOTHING)) {
            LocalCluster cluster = directory.addResource(DeploymentBuilder.createLocalCluster(
                    directory.getDeploymentPath(),
                    DeploymentPlan.createLocal(3, 2, 1, EPOCH_LENGTH_MS).withElectionTimeoutMs(500)));
            DeploymentBuilder.addArchive(cluster.getDeployment(), DeploymentPlan.LOOPBACK);
            var exchange = new CallsExchange(
                    cluster.disableCpuPlacement().start().getDeployment(),
                    orderCount,
                    accountCount,
                    launcher == null ? List.of() : List.of(launcher.toString()));
            exchange.createState();
            new CallTimer(
                            exchange,
                            Duration.ofMillis(durationMs),
                            Objects.requireNonNull(spec).commandLine().getOut()::println)
                    .timeAllCalls();
        }
        return CommandLine.ExitCode.OK;
    }
}
