package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An archive that returns after the operators have pruned its next entry. */
final class ArchiveHoleTest extends RunbookFixture {
    private static final Node RETURNING_ARCHIVE = Node.ofArchive(1);

    @Test
    void logAndHistoryResumeBeforeTheLatestCheckpoint() throws IOException {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        Files.writeString(
                exchange.getDeployment().getSettingsFile(),
                "\n[archive]\nhole_timeout_ms = 2000\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        exchange.start();
        // Entries are indexed before they are durable, and an archive that returns empty has no hole.
        waitForStatus(
                RETURNING_ARCHIVE,
                status -> status.path("indexedPosition").asLong() > 0
                        && status.path("archivedPosition").asLong() > 0);
        cluster.killNode(RETURNING_ARCHIVE);
        JsonNode stopStatus = waitForStatus(cluster.waitForLeader(), _ -> true);
        long stopEpoch = stopStatus.path("epoch").asLong();
        waitForCheckpoint(stopEpoch + 4);
        Node survivor = cluster.waitForLeader();
        waitForStatus(
                survivor,
                status -> status.at("/log/baseIndex").asLong()
                        > stopStatus.at("/log/lastIndex").asLong());
        long checkpointPosition =
                registry.findLatestCheckpoint().orElseThrow().checkpoint().inputPosition();
        waitForStatus(survivor, status -> status.path("verifiedPosition").asLong() > checkpointPosition);
        // Without a majority no further checkpoint is signed, so the last operator keeps its log and its snapshots.
        exchange.listFollowers(survivor).forEach(cluster::killNode);
        JsonNode operatorStatus = waitForStatus(
                survivor,
                status -> !status.path("role").asString().equals("LEADER")
                        && status.findValue("certifiedEpoch").asLong()
                                == registry.getStatus().latestEpoch());
        Checkpoint previous = registry.getCheckpoints(0, 1000).reversed().get(1).checkpoint();

        cluster.startNode(RETURNING_ARCHIVE);

        JsonNode archiveStatus = waitForStatus(
                RETURNING_ARCHIVE,
                status -> status.path("indexedPosition").asLong()
                        >= operatorStatus.path("verifiedPosition").asLong());
        assertThat(archiveStatus.path("holes").findValues("lastPosition"))
                .singleElement()
                .satisfies(position -> assertThat(position.asLong()).isLessThanOrEqualTo(previous.inputPosition()));
        assertThat(archiveStatus.path("snapshotEpochs").valueStream().map(JsonNode::asLong))
                .as("the snapshots from which the history is indexed")
                .endsWith(previous.epoch());
    }

    private JsonNode waitForStatus(Node node, Predicate<JsonNode> isExpected) {
        return Waits.waitForValue(
                node.getName() + " has the expected status",
                TIMEOUT,
                () -> Optional.ofNullable(cluster.getStatusClient()
                                .readStatuses(List.of(node))
                                .get(node))
                        .filter(isExpected));
    }
}
