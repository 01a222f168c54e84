package com.lucerna.exchange.console;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.launcher.LocalCluster;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna console}. */
@Command(name = "console", description = "Serve the read-only web console on loopback, until Ctrl-C.")
public final class ConsoleCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Option(names = "--port", description = "Default: ${DEFAULT-VALUE}; 0 picks a free one.")
    private int port = 7399;

    @Override
    public Integer call() throws InterruptedException {
        try (var console = new ConsoleServer(new LocalCluster(deploymentOption.loadDeployment(), true), port)) {
            System.out.println("Console: " + console.getUri());
            Thread.currentThread().join();
        }
        return 0;
    }
}
