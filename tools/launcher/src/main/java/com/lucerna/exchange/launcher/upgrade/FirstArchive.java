package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.util.Collection;
import tools.jackson.databind.JsonNode;

/**
 * The gateways of release 0.1.0 hold the only record of fills, and add none once they are upgraded. So an archive must
 * index the log before the upgrade from that release is announced.
 */
final class FirstArchive {
    private static final long MAX_INDEX_LAG_MS = 15_000;

    private FirstArchive() {}

    /** Returns whether the upgrade from {@code oldGeneration} must wait. */
    static boolean isAwaited(LocalCluster cluster, int oldGeneration) {
        Deployment deployment = cluster.getDeployment();
        return isRequired(deployment, oldGeneration)
                && cluster.getStatusClient().readStatuses(Node.listArchives(deployment)).values().stream()
                        .noneMatch(FirstArchive::isIndexing);
    }

    /** Runs an archive on this machine, a new one if there is none, if the upgrade from {@code oldGeneration} needs it. */
    static void startIfRequired(LocalCluster cluster, int oldGeneration) {
        Deployment deployment = cluster.getDeployment();
        if (isRequired(deployment, oldGeneration)) {
            if (deployment.listArchiveIds().isEmpty()) {
                DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK);
            }
            cluster.listLocalNodes().stream()
                    .filter(node -> node.kind() == Node.Kind.ARCHIVE)
                    .forEach(cluster::startNode);
        }
    }

    /** Refuses a new cluster of release 0.1.0, which reports no service: no archive could copy its entries. */
    static void checkArchivesAreServed(Deployment deployment, int rulesVersion, Collection<JsonNode> standbyStatuses) {
        if (!deployment.listArchiveIds().isEmpty() && rulesVersion < RulesVersion.V3 && standbyStatuses.isEmpty()) {
            throw new UserInputException("no operator of the new cluster answers, and with rulesVersion=" + rulesVersion
                    + " it may run release 0.1.0, which serves no archive; start it first");
        }
        if (!deployment.listArchiveIds().isEmpty()
                && standbyStatuses.stream().anyMatch(status -> !status.hasNonNull("service"))) {
            throw new UserInputException("the new cluster runs release 0.1.0, which serves no archive, so the history "
                    + "would lack all of its time; use a later release, or accept that by "
                    + "running 'lucerna cluster remove-archive' with all of them");
        }
    }

    private static boolean isRequired(Deployment deployment, int oldGeneration) {
        return deployment.loadCluster(oldGeneration).rulesVersion() < RulesVersion.V3;
    }

    private static boolean isIndexing(JsonNode status) {
        return status.hasNonNull("source")
                && status.path("indexedPosition").asLong() > 0
                && status.path("indexLagMs").asLong() < MAX_INDEX_LAG_MS;
    }
}
