package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --public-keys} option, as a picocli mixin. */
public final class PublicKeysOption {
    @Option(
            names = "--public-keys",
            paramLabel = "DIRECTORY",
            description = "For separate hosts: holds the NAME.pub file from 'lucerna host keygen' of each new server.")
    private @Nullable Path directory;

    public boolean isPresent() {
        return directory != null;
    }

    public Provisioner createProvisioner() {
        return Provisioner.createProvisioner(directory);
    }

    /** Writes the bundles, and prints their directory, if the option was given. */
    public void publishBundles(Deployment deployment) {
        if (isPresent()) {
            System.out.println("Give each host its bundle from " + Bundle.writeBundles(deployment));
        }
    }
}
