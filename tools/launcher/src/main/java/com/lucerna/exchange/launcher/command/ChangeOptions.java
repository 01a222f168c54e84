package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.ManifestDraft;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.ServerChanges;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that change the servers of a running exchange, as a picocli mixin. */
final class ChangeOptions {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--timeout-s",
            paramLabel = "SECONDS",
            description =
                    "The longest wait for the other servers. Repeat the command to continue. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    ServerChanges createChanges(Consumer<ManifestDraft> siteChange) {
        return new ServerChanges(
                new LocalCluster(deploymentOption.loadDeployment(), true),
                siteChange,
                Duration.ofSeconds(timeoutSeconds),
                System.out::println);
    }
}
