package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import com.lucerna.exchange.launcher.provision.ServerHosts;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna init}. */
@Command(
        name = "init",
        description = "Create the configuration, keys and certificates of a new exchange.",
        showDefaultValues = true)
public final class InitCommand implements Subcommand, Runnable {
    /** The lowest count with a feed shard, which keeps logins and market data off the order path. */
    private static final int DEFAULT_SHARD_COUNT = 3;

    private static final int MIN_CPUS_PER_LOCAL_GATEWAY = 8;

    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Option(names = "--operators", split = ",", paramLabel = "HOST", description = "The hosts of 3 to 5 operators.")
    private List<String> operatorHosts = Collections.nCopies(3, DeploymentPlan.LOOPBACK);

    @Option(
            names = "--gateways",
            split = ",",
            paramLabel = "HOST",
            description = "One host for each gateway. With 3 or more, a recovery can do without a silent one.")
    private List<String> gatewayHosts = Collections.nCopies(3, DeploymentPlan.LOOPBACK);

    @Option(
            names = "--registry",
            split = ",",
            paramLabel = "HOST",
            description = "The hosts of the registry's 3 replicas. An exchange on one machine may have 1.")
    private List<String> registryHosts = List.of(DeploymentPlan.LOOPBACK);

    @Option(
            names = "--archives",
            split = ",",
            arity = "0..1",
            paramLabel = "HOST",
            description =
                    "One host for each archive of the history; none without a value. Default: the registry's host, and on separate hosts a second one in another site.")
    private @Nullable List<String> archiveHosts;

    @Mixin
    private final PublicKeysOption publicKeys = new PublicKeysOption();

    @Mixin
    private final SiteOption sites = new SiteOption();

    @Option(
            names = "--shards",
            paramLabel = "COUNT",
            description =
                    "The client threads of each gateway. Default: 3, or 1 if the gateways run here with under 8 CPUs each.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the consecutive ports to use; 0 picks free ones.")
    private int basePort = 7400;

    @Option(names = "--epoch-s", paramLabel = "SECONDS", description = "The time between checkpoints.")
    private int epochLengthSeconds = 600;

    @Option(
            names = "--election-timeout-ms",
            paramLabel = "MS",
            description = "The lowest election timeout. Operators raise it by themselves for long round trips.")
    private int electionTimeoutMs = DeploymentPlan.DEFAULT_ELECTION_TIMEOUT_MS;

    @Option(names = "--faucet", description = "Let anyone create test money at the registry.")
    private boolean hasFaucet;

    @Override
    public void run() {
        createDeployment(deploymentOption.getDirectory());
    }

    /** A gateway on another host is taken to have the documented size. */
    static int chooseShardCount(List<String> gatewayHosts, int localCpuCount) {
        long localGatewayCount = gatewayHosts.stream()
                .filter(host -> host.equals(DeploymentPlan.LOOPBACK) || host.equals("localhost"))
                .count();
        return localCpuCount >= MIN_CPUS_PER_LOCAL_GATEWAY * localGatewayCount ? DEFAULT_SHARD_COUNT : 1;
    }

    /** Operators keep their log until an archive has it, so the outage of a single archive would stop trading. */
    private List<String> chooseArchiveHosts(SiteLayout layout, List<String> registryHosts) {
        if (archiveHosts != null) {
            return archiveHosts;
        }
        return layout.chooseHosts(
                Stream.of(registryHosts, gatewayHosts, operatorHosts)
                        .flatMap(List::stream)
                        .toList(),
                publicKeys.isPresent() || layout.listSites().size() > 1 ? 2 : 1);
    }

    void createDeployment(Path directory) {
        var plan = new DeploymentPlan(
                operatorHosts,
                gatewayHosts,
                registryHosts.getFirst(),
                Objects.requireNonNullElse(
                        shardCount,
                        chooseShardCount(gatewayHosts, Runtime.getRuntime().availableProcessors())),
                basePort,
                TimeUnit.SECONDS.toMillis(epochLengthSeconds),
                electionTimeoutMs,
                hasFaucet);
        if (publicKeys.isPresent() && registryHosts.size() == 1) {
            throw new UserInputException("--public-keys needs 3 hosts in --registry");
        }
        SiteLayout layout = sites.assignHosts(SiteLayout.NONE);

        var hosts =
                new ServerHosts(operatorHosts, gatewayHosts, registryHosts, chooseArchiveHosts(layout, registryHosts));
        hosts.checkSiteLoss(layout);
        Deployment deployment = DeploymentBuilder.createDeployment(
                directory,
                plan,
                registryHosts.subList(1, registryHosts.size()),
                hosts.archives(),
                sites::updateDraft,
                publicKeys.createProvisioner());
        System.out.println("Created exchange " + deployment.exchange().exchangeId() + " in " + deployment.directory());
        publicKeys.publishBundles(deployment);
    }
}
