package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.MirrorConfig;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.RegistryServer;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.telemetry.Logging;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the registry's mirror until the process is stopped. It stores what the registry sends, and decides nothing. */
@Command(
        name = MirrorConfig.NODE_NAME,
        description = "Keep the second copy of the registry's journal, in the foreground.")
public final class MirrorCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Override
    public Integer call() throws InterruptedException {
        Logging.enableServerLogs();
        Deployment deployment = deploymentOption.loadDeployment();
        MirrorConfig config = TomlFiles.read(MirrorConfig.getFile(deployment), MirrorConfig.class);
        try (Journal journal = MirrorLocation.openMirrorFile(deployment);
                var server = new RegistryServer(
                        journal,
                        new InetSocketAddress(config.host(), config.port()),
                        RegistryServer.createTlsContext(deployment, MirrorConfig.NODE_NAME));
                var _ = new TelemetryServer(
                        new InetSocketAddress(config.host(), config.statusPort()),
                        new Metrics(),
                        () -> journal.getHead().entryCount() > 0,
                        () -> formatStatus(journal.getHead()))) {
            LoggerFactory.getLogger(MirrorCommand.class)
                    .info(
                            "mirror started: address={} entryCount={}",
                            server.getAddress(),
                            journal.getHead().entryCount());
            Thread.currentThread().join();
        } catch (RegistryException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
        return 0;
    }

    private static String formatStatus(JournalHead head) {
        return RegistryJson.MAPPER
                .createObjectNode()
                .put("ready", head.entryCount() > 0)
                .put("entryCount", head.entryCount())
                .toString();
    }
}
