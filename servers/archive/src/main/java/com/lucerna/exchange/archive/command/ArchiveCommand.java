package com.lucerna.exchange.archive.command;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.TelemetryServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna archive}. */
@Command(name = "archive", description = "Run one archive of the exchange's history in the foreground.")
public final class ArchiveCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(names = "--id", paramLabel = "N", description = "The archive's id. Default: 0.")
    private int archiveId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Logging.enableServerLogs();
        try (TelemetryServer telemetry =
                new ArchiveServer(deploymentOption.loadDeployment(), archiveId).startAgents()) {
            LoggerFactory.getLogger(ArchiveCommand.class)
                    .info("Started archive id={} statusAddress={}", archiveId, telemetry.getAddress());
            Thread.currentThread().join();
        }
        return 0;
    }
}
