package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.telemetry.Logging;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one gateway until the process is told to stop, and then drains it. */
@Command(
        name = "gateway",
        description = "Run a gateway in the foreground. On SIGTERM or Ctrl-C it first moves its clients to the others.")
public final class GatewayCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(names = "--id", paramLabel = "N", description = "The gateway's index in lucerna.toml. Default: 0.")
    private int gatewayIndex;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Logging.enableServerLogs();
        GatewayServer server = GatewayServer.start(deploymentOption.loadDeployment(), gatewayIndex);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server), "gateway-drain"));
        Thread.currentThread().join();
        return 0;
    }

    private static void stopServer(GatewayServer server) {
        try (server) {
            server.drain();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
