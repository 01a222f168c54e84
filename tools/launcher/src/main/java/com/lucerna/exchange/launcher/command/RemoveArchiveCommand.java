package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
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
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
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
            Map<Node, JsonNode> statuses = readCurrentArchives(cluster, removedArchives);
            checkHistoryIsCopied(removedArchives, statuses, epoch -> readCheckpointPosition(deployment, epoch));
            statuses.keySet().removeAll(removedArchives);
            removedArchives.forEach(archive -> checkFillsAreCopied(cluster, archive, statuses));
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
        deployment.updateManifest(draft -> {
            draft.archives.removeIf(entry -> removedArchives.contains(Node.ofArchive(entry.id())));
            removedArchives.forEach(archive -> draft.suspendedNodes.remove(archive.getName()));
        });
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
    static void checkHistoryIsCopied(
            List<Node> removedArchives, Map<Node, JsonNode> statuses, LongUnaryOperator epochToPosition) {
        for (Node archive : removedArchives) {
            JsonNode own = statuses.get(archive);
            if (statuses.entrySet().stream()
                    .filter(other -> !removedArchives.contains(other.getKey()))
                    .map(Map.Entry::getValue)
                    .noneMatch(other -> own == null
                            ? hasWholeHistory(other)
                            : coversHistory(other, own) && coversSnapshots(other, own, epochToPosition))) {
                throw new UserInputException(
                        "no other running archive has all that " + archive.getName()
                                + (own == null ? ", which does not answer, may have" : " has")
                                + "; wait until one has copied it and the operators confirm that,  or repeat with --accept-loss to give that up");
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
                && (other.path("firstPosition").asLong(0)
                                <= own.path("firstPosition").asLong(0)
                        || coversRetention(other, own))
                && own.path("holes")
                        .valueStream()
                        .toList()
                        .containsAll(other.path("holes").valueStream().toList());
    }

    /** Uses the expiry time of {@code own}, because {@code other} may have a shorter retention.  */
    private static boolean coversRetention(JsonNode other, JsonNode own) {
        long replayStartTimeMs = other.path("replayStartTimeMs").asLong(0);
        return replayStartTimeMs > 0
                && replayStartTimeMs < own.path("expiryTimeMs").asLong(0);
    }

    /** Entries after the start of the log or after a hole can be replayed only from the first snapshot that follows. */
    private static boolean coversSnapshots(JsonNode other, JsonNode own, LongUnaryOperator epochToPosition) {
        NavigableSet<Long> otherEpochs = parseSnapshotEpochs(other);
        for (long epoch : parseSnapshotEpochs(own)) {
            Long previousEpoch = otherEpochs.floor(epoch);
            if (previousEpoch == null && other.path("firstPosition").asLong(0) > 1 && !coversRetention(other, own)) {
                return false;
            }
            if (!otherEpochs.contains(epoch) && !other.path("holes").isEmpty()) {
                long previousPosition = previousEpoch == null ? 0 : epochToPosition.applyAsLong(previousEpoch);
                long position = epochToPosition.applyAsLong(epoch);
                if (other.path("holes")
                        .valueStream()
                        .mapToLong(hole -> hole.path("lastPosition").asLong(0))
                        .anyMatch(holeEnd -> previousPosition < holeEnd && holeEnd <= position)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static NavigableSet<Long> parseSnapshotEpochs(JsonNode status) {
        return status.path("snapshotEpochs")
                .valueStream()
                .map(JsonNode::asLong)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static long readCheckpointPosition(Deployment deployment, long epoch) {
        String refusal = "comparing the archives' snapshots needs the registry's checkpoint of epoch=" + epoch;
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            return registry.findCheckpoint(epoch)
                    .orElseThrow(() -> new UserInputException(refusal + "; repeat this command once it is registered"))
                    .checkpoint()
                    .inputPosition();
        } catch (RegistryException exception) {
            throw new UserInputException(refusal + ": " + exception.getMessage(), exception);
        }
    }

    /** Gateways of release 0.1.0 saved their fills for the gaps of the log. No archive reports those files, or copies them from another. */
    private static void checkFillsAreCopied(LocalCluster cluster, Node archive, Map<Node, JsonNode> remainingStatuses) {
        Deployment deployment = cluster.getDeployment();
        if (!cluster.listLocalNodes().contains(archive)) {
            if (deployment.loadCluster(deployment.listGenerations().getFirst()).rulesVersion() <= RulesVersion.V2
                    && remainingStatuses.values().stream().noneMatch(RemoveArchiveCommand::hasWholeHistory)) {
                throw new UserInputException(
                        "another archive has the log of " + archive.getName()
                                + ", but its files fill-history* are on another host; copy any to the data directory of a remaining archive, and repeat with --accept-loss");
            }
            return;
        }
        for (Path file : listFillFiles(deployment, archive)) {
            if (cluster.listLocalNodes().stream()
                    .filter(remainingStatuses::containsKey)
                    .flatMap(other -> listFillFiles(deployment, other).stream())
                    .noneMatch(copy -> hasEqualContent(file, copy))) {
                throw new UserInputException(
                        "no other running archive on this machine has the fills of " + file
                                + "; copy that file to the data directory of one, or repeat with --accept-loss to give them up");
            }
        }
    }

    private static List<Path> listFillFiles(Deployment deployment, Node archive) {
        Path directory = deployment.getDataDirectory(archive.getName());
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("fill-history"))
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + directory, exception);
        }
    }

    private static boolean hasEqualContent(Path file, Path copy) {
        try {
            return Files.isRegularFile(file) && Files.isRegularFile(copy) && Files.mismatch(file, copy) == -1;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot compare " + file + " with " + copy, exception);
        }
    }
}
