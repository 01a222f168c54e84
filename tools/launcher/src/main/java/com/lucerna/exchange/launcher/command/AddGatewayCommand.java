package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna cluster add-gateway}. */
@Command(
        name = "add-gateway",
        description = "Add gateways to the running exchange, with the next ids. No server restarts.")
final class AddGatewayCommand implements Runnable {
    @Mixin
    private final ChangeOptions options = new ChangeOptions();

    @Mixin
    private final PublicKeysOption publicKeys = new PublicKeysOption();

    @Mixin
    private final SiteOption sites = new SiteOption();

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST",
            description = "One for each new gateway. Default: 127.0.0.1.")
    private List<String> hosts = List.of(DeploymentPlan.LOOPBACK);

    @Option(
            names = "--shards",
            paramLabel = "COUNT",
            description = "The client threads of each. Default: those of the first gateway.")
    private @Nullable Integer shardCount;

    @Override
    public void run() {
        options.createChanges(sites::updateDraft)
                .addGateways(hosts, shardCount, publicKeys.createProvisioner())
                .forEach(gateway -> System.out.println("Added " + gateway.getName() + "."));
    }
}
