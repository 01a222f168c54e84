package com.lucerna.exchange.config;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option, as a picocli mixin. */
public final class DeploymentOption {
    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:LUCERNA_DIR:-lucerna-data}",
            description = "The deployment directory. Default: $LUCERNA_DIR, or lucerna-data.")
    private Path directory = Path.of("lucerna-data");

    public Path getDirectory() {
        return directory;
    }

    public Deployment loadDeployment() {
        return Deployment.load(directory);
    }
}
