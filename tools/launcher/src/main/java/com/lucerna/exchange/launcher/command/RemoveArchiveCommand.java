package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.ScrapeTargets;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.NodeFiles;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code lucerna cluster remove-archive}. */
@Command(
        name = "remove-archive",
        description =
                "Stop an archive on this machine, revoke its certificate, and take it out of the manifest. Its files stay.")
final class RemoveArchiveCommand implements Runnable {
    private static final long MAX_EXTRA_LAG_MS = 1_000;

    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "NAME", description = "Such as archive-1.")
    private String name = "";

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        Node archive = Node.parseName(name);
        List<Node> archives = Node.listArchives(deployment);
        if (!archives.contains(archive)) {
            throw new UserInputException("the deployment has no archive with name=" + name);
        }
        var cluster = new LocalCluster(deployment, true);
        if (archives.size() > 1) {
            checkHistoryIsCopied(
                    archive, cluster.getStatusClient().readStatuses(archives, StatusClient.COMMAND_TIMEOUT));
        }
        cluster.stopNodes(List.of(archive));
        NodeFiles.revokeCertificate(deployment, name);
        deployment.updateManifest(draft -> draft.archives.removeIf(entry -> entry.id() == archive.id()));
        ScrapeTargets.writeFile(deployment);
        System.out.println(
                "Removed " + name + "."
                        + (archives.size() > 1
                                ? ""
                                : " Operators keep their log for it until you run 'lucerna declare-lost archives --accept-loss'."));
        if (Files.isDirectory(Bundle.getDirectory(deployment))) {
            System.out.println("Stop " + name + " on its host, and give each other server its new bundle from "
                    + Bundle.writeBundles(deployment));
        }
    }

    /** An archive that does not answer counts as lost. */
    static void checkHistoryIsCopied(Node archive, Map<Node, JsonNode> statuses) {
        JsonNode own = statuses.get(archive);
        if (own != null
                && statuses.entrySet().stream()
                        .noneMatch(other -> !other.getKey().equals(archive) && coversHistory(other.getValue(), own))) {
            throw new UserInputException("no other running archive has all that " + archive.getName()
                    + " has; wait until one has copied it, or stop " + archive.getName() + " first to give that up");
        }
    }

    private static boolean coversHistory(JsonNode other, JsonNode own) {
        return other.path("archivedPosition").asLong(0) > 0
                && other.path("lagMs").asLong(0) <= own.path("lagMs").asLong(0) + MAX_EXTRA_LAG_MS
                && other.path("firstPosition").asLong(0)
                        <= own.path("firstPosition").asLong(0)
                && own.path("holes")
                        .valueStream()
                        .toList()
                        .containsAll(other.path("holes").valueStream().toList());
    }
}
