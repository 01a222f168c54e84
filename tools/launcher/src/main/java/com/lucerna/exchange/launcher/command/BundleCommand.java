package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.SettingsCheck;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lucerna bundle}. */
@Command(name = "bundle", description = "Write the hosts' bundles again, after a change of settings, secrets or keys.")
public final class BundleCommand implements Subcommand, Runnable {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Mixin
    private final PublicKeysOption publicKeys = new PublicKeysOption();

    @Option(
            names = "--registry",
            split = ",",
            paramLabel = "HOST",
            description = "The hosts of the registry's 3 replicas, to add two to a single one.")
    private @Nullable List<String> registryHosts;

    @Parameters(
            paramLabel = "NAME",
            description = "Servers that have generated a new TLS key. Their earlier certificates are revoked.")
    private List<String> names = new ArrayList<>();

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        if (!Files.exists(deployment.getAuthorityKeyFile())) {
            throw new UserInputException(
                    deployment.getAuthorityKeyFile() + " does not exist; only the administrator writes bundles");
        }
        if (!publicKeys.isPresent() && (registryHosts != null || !names.isEmpty())) {
            throw new UserInputException("a NAME or --registry needs --public-keys");
        }
        ProvisioningLock.runWithLock(deployment, () -> writeBundles(deployment));
    }

    private void writeBundles(Deployment deployment) {
        SettingsCheck.checkAllTables(deployment);
        DeploymentBuilder.replaceKeys(
                deployment, names.stream().map(Node::parseName).toList(), publicKeys.createProvisioner());
        if (registryHosts != null) {
            deployment = DeploymentBuilder.setRegistryHosts(deployment, registryHosts, publicKeys.createProvisioner());
        }
        System.out.println("Wrote the bundles to " + Bundle.writeBundles(deployment));
    }
}
