package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.ScrapeTargets;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.LayoutCheck;
import com.lucerna.exchange.launcher.provision.PendingChanges;
import com.lucerna.exchange.launcher.provision.PendingChanges.Action;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import com.lucerna.exchange.launcher.status.ClusterReport;
import com.lucerna.exchange.launcher.status.ExchangeStatus;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** {@code lucerna cluster}. */
@Command(
        name = "cluster",
        description = "Start, inspect and stop the servers of a deployment.",
        subcommands = {
            ClusterCommand.Up.class,
            ClusterCommand.Status.class,
            ClusterCommand.RestartGateways.class,
            AddGatewayCommand.class,
            RemoveGatewayCommand.class,
            MoveNodeCommand.class,
            TransferLeaderCommand.class,
            ClusterCommand.AddArchive.class,
            RemoveArchiveCommand.class,
            ClusterCommand.SetSites.class,
            ClusterCommand.WriteTargets.class,
            ClusterCommand.Down.class
        })
public final class ClusterCommand implements Subcommand {
    private static void printPendingChanges(LocalCluster cluster) {
        Deployment deployment = cluster.getDeployment();
        List<String> suspendedNames = deployment.loadManifest().suspendedNodes();
        // The manifest keeps the name of an operator that was retired during its move.
        for (String name : cluster.listNodes().stream()
                .map(Node::getName)
                .filter(suspendedNames::contains)
                .toList()) {
            System.out.println(
                    "Pending: " + name
                            + " is suspended until its 'lucerna cluster' command has ended, and this directory has the result.");
        }
        if (Files.exists(deployment.getAuthorityKeyFile())) {
            new PendingChanges(cluster)
                    .listCommands()
                    .forEach(command -> System.out.println("Pending: repeat " + command + ", unless it still runs."));
        }
    }

    @Command(
            name = "up",
            description =
                    "Start the servers that are not running, on this machine and in the background. A missing deployment is created with the defaults of 'lucerna init'.")
    static final class Up implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Override
        public void run() {
            if (!Deployment.isInitialized(deploymentOption.getDirectory())) {
                new InitCommand().createDeployment(deploymentOption.getDirectory());
            }
            LocalCluster cluster = new LocalCluster(deploymentOption.loadDeployment(), true).start();
            ClusterReport.collect(cluster, StatusClient.COMMAND_TIMEOUT).print(System.out);
            printPendingChanges(cluster);
        }
    }

    @Command(
            name = "status",
            description =
                    "Show every server, the alarms and whether clients can trade. The exit code is 1 if the servers accept no requests, or an engine is stalled.")
    static final class Status implements Callable<Integer> {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Option(names = "--json", description = "Print each server's whole status document.")
        private boolean isJson;

        @Override
        public Integer call() {
            var cluster = new LocalCluster(deploymentOption.loadDeployment(), true);
            var report = ClusterReport.collect(cluster, StatusClient.COMMAND_TIMEOUT);
            var status = ExchangeStatus.readStatus(cluster.getDeployment(), report);
            if (isJson) {
                ObjectNode conclusions = JsonMapper.shared().valueToTree(status);
                System.out.println(report.toJson(cluster).setAll(conclusions).toPrettyString());
            } else {
                report.print(System.out);
                status.alarms()
                        .forEach(alarm -> System.out.println("Alarm: " + alarm.source() + ": " + alarm.message()));
                printPendingChanges(cluster);
                System.out.println("Trading: " + status.trading().state() + ". "
                        + status.trading().reason());
            }
            return report.isServing() ? 0 : 1;
        }
    }

    @Command(name = "restart-gateways", description = "Drain and restart the gateways on this machine, one at a time.")
    static final class RestartGateways implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Override
        public void run() {
            var cluster = new LocalCluster(deploymentOption.loadDeployment(), true);
            cluster.restartInTurn(Node.listGateways(cluster.getDeployment()), gateway -> {
                cluster.restartNode(gateway);
                System.out.println("Restarted " + gateway.getName() + ".");
            });
        }
    }

    @Command(name = "add-archive", description = "Create the configuration and certificate of a further archive.")
    static final class AddArchive implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Mixin
        private final PublicKeysOption publicKeys = new PublicKeysOption();

        @Option(names = "--host", paramLabel = "HOST", description = "Default: ${DEFAULT-VALUE}.")
        private String host = DeploymentPlan.LOOPBACK;

        @Override
        public void run() {
            Deployment deployment = deploymentOption.loadDeployment();
            deployment.loadManifest().getSiteLayout().checkSurvivors("archives", List.of(host), 0);
            var pendingChanges = new PendingChanges(new LocalCluster(deployment, true));
            ProvisioningLock.runWithLock(deployment, () -> {
                List<Node> archives = pendingChanges.findAddition(Action.ADD_ARCHIVE, List.of(host));
                if (archives.isEmpty()) {
                    archives = List.of(Node.ofArchive(DeploymentBuilder.getNextArchiveId(deployment)));
                    pendingChanges.recordStart(Action.ADD_ARCHIVE, Map.of(archives.getFirst(), host));
                    DeploymentBuilder.addArchive(deployment, host, publicKeys.createProvisioner());
                }
                // The interruption can have preceded the manifest's export.
                deployment.updateManifest(_ -> {});
                DeploymentBuilder.finishNodes(deployment, archives);
                publicKeys.publishBundles(deployment);
                pendingChanges.recordEnd(archives);
                System.out.println("Created " + archives.getFirst().getName() + ".");
            });
        }
    }

    @Command(
            name = "set-sites",
            description =
                    "Assign hosts to sites, also before they get a server, or choose the preferred site. 'lucerna bundle' passes the result to separate hosts.")
    static final class SetSites implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Mixin
        private final SiteOption sites = new SiteOption();

        @Override
        public void run() {
            Deployment deployment = deploymentOption.loadDeployment();
            ProvisioningLock.runWithLock(deployment, () -> {
                SiteLayout layout = sites.assignHosts(deployment.loadManifest().getSiteLayout());
                new LayoutCheck(new LocalCluster(deployment, true)).checkSiteLoss(layout, Map.of(), List.of());
                deployment.updateManifest(sites::updateDraft);
                layout.hosts().forEach(entry -> System.out.println(entry.site() + " " + entry.host()));
            });
        }
    }

    @Command(
            name = "write-targets",
            description = "Write the list of servers for Prometheus again, after an address has changed.")
    static final class WriteTargets implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Override
        public void run() {
            System.out.println("Wrote " + ScrapeTargets.writeFile(deploymentOption.loadDeployment()));
        }
    }

    @Command(
            name = "down",
            description = "Stop the servers that 'cluster up' started on this machine. Their data stays.")
    static final class Down implements Runnable {
        @Mixin
        private final DeploymentOption deploymentOption = new DeploymentOption();

        @Override
        public void run() {
            var cluster = new LocalCluster(deploymentOption.loadDeployment(), true);
            try (cluster) {
                // A gateway of release 0.1.0 saves its fills only on SIGTERM.
                cluster.stopNodes(Node.listGateways(cluster.getDeployment()));
            }
            List<String> runningNames = cluster.listUnmanagedNodes(cluster.listLocalNodes()).stream()
                    .map(Node::getName)
                    .toList();
            System.out.println(
                    runningNames.isEmpty()
                            ? "Stopped."
                            : "Not stopped, because 'lucerna cluster up' did not start them here: the servers at the addresses of "
                                    + String.join(", ", runningNames) + ".");
        }
    }
}
