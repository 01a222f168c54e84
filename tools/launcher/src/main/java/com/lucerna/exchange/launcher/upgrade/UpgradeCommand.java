package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.SettingsCheck;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.BundleInstaller;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code lucerna upgrade}. */
@Command(
        name = "upgrade",
        description = "Move the exchange to a new cluster, release or rules version without downtime.")
public final class UpgradeCommand implements Subcommand {
    private static final String GENERATION_HELP = "The new cluster. Default: the newest.";

    private static LocalCluster attachCluster(DeploymentOption option) {
        return new LocalCluster(option.loadDeployment(), true);
    }

    @Command(
            name = "run",
            description =
                    "Do a whole upgrade on this machine: hand off, restart the other servers, and raise the rules.")
    void runUpgrade(
            @Mixin DeploymentOption deployment,
            @Mixin BuildOptions build,
            @Option(names = "--timeout-s", paramLabel = "SECONDS", defaultValue = "7200") long timeoutS,
            @Option(names = "--keep-rules", description = "Stop before 'raise-rules', so that you can still go back.")
                    boolean keepsRules)
            throws InterruptedException {
        LocalCluster cluster = attachCluster(deployment).setArchiveStartTimeout(Duration.ofSeconds(timeoutS));
        SettingsCheck.checkAllTables(cluster.getDeployment());
        int newestVersion = build.readCompatibleRulesVersion(cluster);
        boolean isEarlierRelease = newestVersion < RulesVersion.CURRENT;
        int generation = new UpgradeRun(cluster, Duration.ofSeconds(timeoutS), System.out::println)
                .setAdoptsState(build.adoptsState())
                .setRestartsArchives(!isEarlierRelease)
                .upgradeServers(build.getOperatorCount(cluster), build.createLauncher(), () -> {
                    restartServers(cluster, build, isEarlierRelease);
                    if (!keepsRules
                            && !isEarlierRelease
                            && new RulesRaise(cluster).raiseRules(newestVersion, Set.of())) {
                        printRaise(newestVersion);
                    }
                });
        System.out.println("Generation " + generation + " is active, with rules_version="
                + new Upgrade(cluster).readActiveRulesVersion() + ".");
    }

    private static void restartServers(LocalCluster cluster, BuildOptions build, boolean isEarlierRelease) {
        var upgrade = new Upgrade(cluster);
        List<Node> gateways = Node.listGateways(cluster.getDeployment());
        if (gateways.size() == 1) {
            System.out.println("The only gateway keeps its release, because restarting it would interrupt clients.");
        } else {
            upgrade.restartNodes(gateways, build.createLauncher());
            System.out.println("Restarted the gateways.");
        }
        if (isEarlierRelease) {
            System.out.println(
                    "The registry and the archives keep their release, whose files an earlier one cannot read.");
        } else {
            upgrade.restartNodes(Node.listRegistryServers(cluster.getDeployment()), build.createLauncher());
            System.out.println("Restarted the registry.");
        }
    }

    @Command(
            name = "start",
            description = "Create a new cluster that follows the active one, and start it if it is local.")
    void startStandby(
            @Mixin DeploymentOption deployment,
            @Mixin BuildOptions build,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description = "Only write the files for operators on these hosts.")
                    @Nullable
                    List<String> hosts,
            @Mixin PublicKeysOption publicKeys)
            throws InterruptedException {
        LocalCluster cluster = attachCluster(deployment);
        var upgrade = new Upgrade(cluster).setAdoptsState(build.adoptsState());
        if (hosts == null && publicKeys.isPresent()) {
            throw new UserInputException("--public-keys needs --hosts");
        }
        build.readCompatibleRulesVersion(cluster);
        int generation = ProvisioningLock.callWithUpgradeLock(cluster.getDeployment(), () -> {
            PendingUpgrade.recordEndIfActive(cluster.getDeployment(), upgrade.findActiveGeneration());
            int standbyGeneration = hosts == null
                    ? upgrade.startOrFindStandby(build.getOperatorCount(cluster), build.createLauncher())
                    : upgrade.createOrFindStandby(hosts, publicKeys.createProvisioner());
            publicKeys.publishBundles(cluster.getDeployment());
            PendingUpgrade.recordEnd(cluster.getDeployment());
            return standbyGeneration;
        });
        System.out.println(
                hosts == null
                        ? "Started generation " + generation + ". Follow it with 'lucerna upgrade status'."
                        : "Created generation " + generation + ", and started none of its operators.");
    }

    @Command(name = "status", description = "Show the stage, the lag and the replay rate of the new cluster.")
    void printStatus(
            @Mixin DeploymentOption deployment,
            @Option(names = "--generation", paramLabel = "G", description = GENERATION_HELP) @Nullable
                    Integer generation,
            @Option(names = "--json", description = "Print every field as JSON.") boolean isJson) {
        var upgrade = new Upgrade(attachCluster(deployment));
        UpgradeStatus status = upgrade.getStatus(generation == null ? upgrade.findStandbyGeneration() : generation);
        System.out.println(isJson ? JsonMapper.shared().writeValueAsString(status) : status.describe());
    }

    @Command(
            name = "approve",
            description = "On an active operator's host: consent to the next announcement of a new cluster.")
    void approveStandby(
            @Mixin DeploymentOption deployment,
            @Option(
                            names = "--fingerprint",
                            required = true,
                            paramLabel = "HEX",
                            description = "As the new operators report it. Do not take it from the administrator.")
                    String fingerprint,
            @Option(
                            names = "--adopt-state",
                            description = "Consents to a cluster that adopts the state without a replay.")
                    boolean adoptsState,
            @Parameters(paramLabel = "BUNDLE", description = "The bundle of any new operator.") Path bundleFile) {
        var upgrade = new Upgrade(attachCluster(deployment));
        ClusterConfig standby = new BundleInstaller(deployment.getDirectory(), Bundle.readBundle(bundleFile))
                .installSuccessor(fingerprint, upgrade.readAnnouncedGeneration());
        if (standby.adoptsState() != adoptsState) {
            throw new UserInputException(
                    "generation=" + standby.generation() + " has adopts_state=" + standby.adoptsState()
                            + ", so approve it " + (adoptsState ? "without" : "with") + " --adopt-state or not at all");
        }
        System.out.println("approved announcement_id=" + upgrade.approveStandby(standby) + " generation="
                + standby.generation() + " rules_version=" + standby.rulesVersion() + " hosts="
                + standby.operators().stream()
                        .map(ClusterConfig.OperatorConfig::host)
                        .collect(Collectors.joining(",")));
    }

    @Command(name = "announce", description = "Schedule the handoff to the new cluster.")
    void announceHandoff(
            @Mixin DeploymentOption deployment,
            @Option(names = "--generation", paramLabel = "G", description = GENERATION_HELP) @Nullable
                    Integer generation,
            @Option(
                            names = "--epoch",
                            paramLabel = "H",
                            description = "The new cluster's first epoch. Default: the earliest that is safe.")
                    @Nullable
                    Long epoch,
            @Option(
                            names = "--force",
                            description = "Announce before it is ready. If it is late, the handoff is aborted.")
                    boolean isForced) {
        var upgrade = new Upgrade(attachCluster(deployment));
        UpgradeStatus status = upgrade.getStatus(generation == null ? upgrade.findStandbyGeneration() : generation);
        if (!status.isReadyForAnnouncement() && !isForced) {
            throw new UserInputException("the new cluster is not ready for an announcement: " + status.describe());
        }
        if (epoch == null) {
            Announcement announcement = upgrade.announceForEarliestEpoch(status.newGeneration());
            printAnnouncement(announcement.id(), status.newGeneration(), announcement.handoffEpoch());
        } else if (status.epoch() == 0 || epoch <= status.epoch()) {
            throw new UserInputException("epoch=" + epoch + " has begun, or the old cluster has no leader");
        } else {
            printAnnouncement(upgrade.announce(status.newGeneration(), epoch), status.newGeneration(), epoch);
        }
    }

    private static void printAnnouncement(long announcementId, int generation, long handoffEpoch) {
        System.out.println("Announcement " + announcementId + ": generation " + generation + " takes over when epoch "
                + (handoffEpoch - 1) + " ends.");
    }

    @Command(name = "abort", description = "Ask the old cluster to cancel the announced handoff.")
    void abortHandoff(@Mixin DeploymentOption deployment) {
        new Upgrade(attachCluster(deployment)).abort();
        System.out.println("Aborted. The old cluster stays active, and the new one keeps following it.");
    }

    @Command(name = "retire", description = "Stop a cluster that is no longer needed. Its files stay.")
    void retireCluster(
            @Mixin DeploymentOption deployment,
            @Option(
                            names = "--generation",
                            paramLabel = "G",
                            description = "Default: the one that the newest took over from.")
                    @Nullable
                    Integer generation) {
        LocalCluster cluster = attachCluster(deployment);
        var upgrade = new Upgrade(cluster);
        int retired = generation == null
                ? upgrade.getStatus(upgrade.findStandbyGeneration()).oldGeneration()
                : generation;
        upgrade.retire(retired);
        PendingUpgrade.recordRetirement(cluster.getDeployment(), retired);
        System.out.println("Retired generation " + retired + ". Stop its operators on other hosts, if it has any.");
        if (Files.isDirectory(Bundle.getDirectory(cluster.getDeployment()))) {
            System.out.println("Give each host its new bundle from " + Bundle.writeBundles(cluster.getDeployment()));
        }
    }

    @Command(
            name = "raise-rules",
            description = "Switch to this release's rules, once every server runs it. It cannot be reversed.")
    void raiseRules(
            @Mixin DeploymentOption deployment,
            @Option(
                            names = RulesRaise.ASSUMPTION_OPTION,
                            split = ",",
                            paramLabel = "SERVER",
                            description = "Servers that do not answer, and will start on this release.")
                    @Nullable
                    List<String> assumedNames) {
        LocalCluster cluster = attachCluster(deployment);
        Set<Node> assumedNodes = Objects.requireNonNullElse(assumedNames, List.<String>of()).stream()
                .map(Node::parseName)
                .collect(Collectors.toSet());
        if (new RulesRaise(cluster).raiseRules(RulesVersion.CURRENT, assumedNodes)) {
            // The raise was the last step of an interrupted 'upgrade run'.
            PendingUpgrade.recordEnd(cluster.getDeployment());
            printRaise(RulesVersion.CURRENT);
        } else {
            System.out.println(
                    "The exchange already runs rules_version=" + new Upgrade(cluster).readActiveRulesVersion() + ".");
        }
    }

    private static void printRaise(int rulesVersion) {
        System.out.println("Raised the rules to rules_version=" + rulesVersion + ".");
    }

    @Command(name = "rules-version", description = "Print the newest rules version of this release.")
    void printRulesVersion() {
        System.out.println(RulesVersion.CURRENT);
    }
}
