package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.BundleInstaller;
import com.lucerna.exchange.launcher.provision.HostKeys;
import com.lucerna.exchange.launcher.provision.PublicKeys;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna host}. */
@Command(name = "host", description = "Set up the servers of one host of a deployment on separate hosts.")
public final class HostCommand implements Subcommand {
    @Command(
            name = "keygen",
            description = "Generate a server's private keys here, and write NAME.pub for the administrator.")
    void generateKeys(
            @Mixin DeploymentOption deployment,
            @Option(
                            names = "--output-directory",
                            paramLabel = "DIRECTORY",
                            defaultValue = ".",
                            description = "For the public files. Default: the working directory.")
                    Path outputDirectory,
            @Parameters(
                            paramLabel = "NAME",
                            arity = "1..*",
                            description =
                                    "operator-GENERATION-ID, gateway-ID, archive-ID, registry, registry-1 or registry-2.")
                    List<String> names) {
        for (Node node : names.stream().map(Node::parseName).toList()) {
            Path file = PublicKeys.getFile(outputDirectory, node);
            TomlFiles.write(file, HostKeys.generateKeys(deployment.getDirectory(), node));
            System.out.println("Give " + file + " to the administrator.");
        }
    }

    @Command(name = "install", description = "Verify bundles and write their files. It starts no server.")
    void installBundles(
            @Mixin DeploymentOption deployment,
            @Option(
                            names = "--fingerprint",
                            paramLabel = "HEX",
                            description =
                                    "Refuse any other. It is required if a bundle changes a key that this host trusts.")
                    @Nullable
                    String fingerprint,
            @Parameters(paramLabel = "BUNDLE", arity = "1..*") List<Path> files) {
        for (Bundle bundle : files.stream().map(Bundle::readBundle).toList()) {
            var installer = new BundleInstaller(deployment.getDirectory(), bundle);
            System.out.println(
                    "installed node=" + bundle.node() + " fingerprint=" + installer.installServer(fingerprint));
            installer.findWarning().ifPresent(warning -> System.err.println("warning: " + warning));
        }
    }
}
