package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.launcher.ScrapeTargets;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.Bundle;
import com.lucerna.exchange.launcher.provision.LayoutCheck;
import com.lucerna.exchange.launcher.provision.NodeFiles;
import com.lucerna.exchange.launcher.provision.PendingChanges;
import com.lucerna.exchange.launcher.provision.PendingChanges.Action;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code lucerna cluster remove-archive}. */
@Command(
        name = "remove-archive",
        description =
                "Stop archives on this machine, revoke their certificates, and take them out of the manifest. Their files stay.")
final class RemoveArchiveCommand implements Runnable {
    private static final long MAX_EXTRA_LAG_MS = 1_000;

    /** The lag from which an archive raises an alarm. */
    private static final long MAX_LAG_MS = 15_000;

    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "NAME", arity = "1..*", description = "Such as archive-1.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--accept-loss", description = "Gives up the history that the remaining archives may lack.")
    private boolean isLossAccepted;

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        List<Node> removedArchives =
                names.stream().distinct().map(Node::parseName).toList();
        var cluster = new LocalCluster(deployment, true);
        var pendingChanges = new PendingChanges(cluster);
        ProvisioningLock.runWithLock(deployment, () -> {
            if (!pendingChanges.isStarted(Action.REMOVE_ARCHIVE, removedArchives)
                    || !Collections.disjoint(removedArchives, Node.listArchives(deployment))) {
                checkRemovable(cluster, removedArchives);
                pendingChanges.recordRemovalStart(Action.REMOVE_ARCHIVE, removedArchives);
            }
            removeArchives(cluster, removedArchives);
            pendingChanges.recordEnd(removedArchives);
        });
    }

    private void checkRemovable(LocalCluster cluster, List<Node> removedArchives) {
        Deployment deployment = cluster.getDeployment();
        List<Node> archives = Node.listArchives(deployment);
        removedArchives.stream()
                .filter(archive -> !archives.contains(archive))
                .findFirst()
                .ifPresent(archive -> {
                    throw new UserInputException("the deployment has no archive with name=" + archive.getName());
                });
        new LayoutCheck(cluster).checkSiteLoss(deployment.loadManifest().getSiteLayout(), Map.of(), removedArchives);
        // A revoked archive can no longer report, and the interrupted run that revoked it has passed this check.
        boolean isChecked = new PendingChanges(cluster).isStarted(Action.REMOVE_ARCHIVE, removedArchives)
                && removedArchives.stream()
                        .anyMatch(archive -> NodeCertificates.isRevoked(deployment, archive.getName()));
        if (archives.size() > removedArchives.size() && !isLossAccepted && !isChecked) {
            checkHistoryIsCopied(removedArchives, readCurrentArchives(cluster, removedArchives));
        }
    }

    /**
     * Returns the reports of {@code removedArchives}, and of the others that reach the present end of the log. Operators prune what one archive
     * has, once it is the only one, so any lag of the remaining archive would become a hole.
     */
    private static Map<Node, JsonNode> readCurrentArchives(LocalCluster cluster, List<Node> removedArchives) {
        StatusClient client = StatusClient.createAuthenticated(cluster.getDeployment());
        List<Node> archives = Node.listArchives(cluster.getDeployment());
        Map<Node, JsonNode> statuses = client.readStatuses(
                Stream.concat(cluster.listOperators().stream(), removedArchives.stream())
                        .toList(),
                StatusClient.COMMAND_TIMEOUT);
        long endPosition = statuses.values().stream()
                .filter(status -> status.path("isActiveCluster").asBoolean(true))
                .mapToLong(status -> Math.max(
                        status.path("verifiedPosition").asLong(0),
                        status.path("archivedPosition").asLong(0)))
                .max()
                .orElse(Long.MAX_VALUE);
        statuses.keySet().retainAll(removedArchives);
        Waits.pollUntil(CATCH_UP_TIMEOUT, () -> {
            Map<Node, JsonNode> others = client.readStatuses(
                    archives.stream()
                            .filter(node -> !removedArchives.contains(node))
                            .toList(),
                    StatusClient.COMMAND_TIMEOUT);
            boolean hasLaggingArchive = others.values()
                    .removeIf(status -> status.path("archivedPosition").asLong(0) < endPosition);
            statuses.putAll(others);
            return !hasLaggingArchive;
        });
        return statuses;
    }

    private void removeArchives(LocalCluster cluster, List<Node> removedArchives) {
        Deployment deployment = cluster.getDeployment();
        removedArchives.forEach(archive -> NodeFiles.revokeCertificate(deployment, archive.getName()));
        cluster.stopNodes(removedArchives);
        deployment.updateManifest(
                draft -> draft.archives.removeIf(entry -> removedArchives.contains(Node.ofArchive(entry.id()))));
        Bundle.deleteBundles(deployment, removedArchives);
        ScrapeTargets.writeFile(deployment);
        boolean hasRemainingArchive = !deployment.listArchiveIds().isEmpty();
        String nameList = String.join(", ", names);
        System.out.println(
                "Removed " + nameList + "."
                        + (hasRemainingArchive
                                ? ""
                                : " Operators keep their log, and withdrawals wait, until you run 'lucerna declare-lost archives --accept-loss'."));
        if (Files.isDirectory(Bundle.getDirectory(deployment))) {
            System.out.println(
                    "Stop " + nameList + " on each one's host, and give each other server its new bundle from "
                            + Bundle.writeBundles(deployment));
        }
    }

    /** An archive that does not answer may hold the whole history. */
    static void checkHistoryIsCopied(List<Node> removedArchives, Map<Node, JsonNode> statuses) {
        for (Node archive : removedArchives) {
            JsonNode own = statuses.get(archive);
            if (statuses.entrySet().stream()
                    .filter(other -> !removedArchives.contains(other.getKey()))
                    .map(Map.Entry::getValue)
                    .noneMatch(other -> own == null ? hasWholeHistory(other) : coversHistory(other, own))) {
                throw new UserInputException(
                        "no other running archive has all that " + archive.getName()
                                + (own == null ? ", which does not answer, may have" : " has")
                                + "; wait until one has copied it and the operators confirm that, upgrade an archive of an earlier release, whose reports lack a certificate, or repeat with --accept-loss to give that up");
            }
        }
    }

    private static boolean hasWholeHistory(JsonNode status) {
        return status.path("firstPosition").asLong(0) == 1
                && status.path("holes").isEmpty()
                && status.path("lagMs").asLong(0) < MAX_LAG_MS;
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
