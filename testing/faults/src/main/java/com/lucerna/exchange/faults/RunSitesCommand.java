package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.status.ClusterReport;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lucerna run-sites}. The relays are threads of this process, so the servers end with it. */
@Command(
        name = "run-sites",
        description =
                "Run a deployment on this machine with a delay between its sites, until Ctrl-D. The input lines 'cut SITE' and 'heal SITE' stop and resume a site's traffic to the others.")
public final class RunSitesCommand implements Subcommand, Runnable {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--rtt-ms",
            paramLabel = "MS",
            description = "The round trip between two sites. Default: ${DEFAULT-VALUE}.")
    private int roundTripMs = 2;

    @Override
    public void run() {
        var cluster = new LocalCluster(deploymentOption.loadDeployment(), /* isDetached= */ false);
        List<String> sites =
                cluster.getDeployment().loadManifest().getSiteLayout().listSites();
        if (sites.size() <= 1) {
            throw new UserInputException(
                    "the deployment has siteCount=" + sites.size() + "; pass several --site to 'lucerna init'");
        }
        if (roundTripMs < 0) {
            throw new UserInputException("--rtt-ms=" + roundTripMs + " is negative");
        }
        if (cluster.listNodes().stream()
                .anyMatch(node -> cluster.findProcess(node).isPresent())) {
            throw new UserInputException("servers of this deployment are running; run 'lucerna cluster down' first");
        }
        try (var network = new NetworkFaults(cluster, Duration.ofMillis(roundTripMs));
                cluster) {
            ClusterReport report = ClusterReport.collect(cluster.start(), StatusClient.COMMAND_TIMEOUT);
            report.print(System.out);
            for (String line; (line = IO.readln()) != null; ) {
                String[] words = line.strip().split(" +", -1);
                if (words.length == 2 && List.of("cut", "heal").contains(words[0]) && sites.contains(words[1])) {
                    report.nodes().stream()
                            .filter(node -> words[1].equals(report.sites().get(node)))
                            .forEach(node -> network.setIsolated(node, words[0].equals("cut")));
                    System.out.println("Done: " + line.strip());
                } else {
                    System.out.println("Expected 'cut SITE' or 'heal SITE' with one of sites=" + sites);
                }
            }
        }
    }
}
