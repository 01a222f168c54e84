package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An archive that returns after the operators have pruned its next entry. */
final class ArchiveHoleTest extends RunbookFixture {
    private static final Node COMPLETE_ARCHIVE = Node.ofArchive(0);
    private static final Node RETURNING_ARCHIVE = Node.ofArchive(1);

    @Test
    void resumesBeforeTheLatestCheckpointAndFillsItsHoleFromAnotherArchive() throws IOException {
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        Files.writeString(
                exchange.getDeployment().getSettingsFile(),
                "\n[archive]\nhole_timeout_ms = 2000\n[log]\nsegment_bytes = 131072\nmax_payload_bytes = 65536\nmax_bytes = 8388608\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        exchange.start();
        // Entries are indexed before they are durable, and an archive that returns empty has no hole.
        waitForStatus(
                RETURNING_ARCHIVE,
                status -> status.path("indexedPosition").asLong() > 0
                        && status.path("archivedPosition").asLong() > 0);
        cluster.killNode(RETURNING_ARCHIVE);
        int accountId;
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("in-hole"));
            accountId = trader.getAccount().accountId();
        }
        JsonNode stopStatus = waitForStatus(cluster.waitForLeader(), _ -> true);
        fillLogUntilPruned(stopStatus.at("/log/lastIndex").asLong());
        waitForCheckpoint(
                waitForStatus(cluster.waitForLeader(), _ -> true).path("epoch").asLong() + 4);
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

        cluster.killNode(COMPLETE_ARCHIVE);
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

        cluster.start();
        waitForStatus(RETURNING_ARCHIVE, status -> status.path("holes").isEmpty());
        cluster.killNode(COMPLETE_ARCHIVE);
        assertHistoryIsComplete(RETURNING_ARCHIVE, accountId);

        // An archive with a new disk gets the whole history too.
        IoUtil.delete(
                exchange.getDeployment()
                        .getDataDirectory(COMPLETE_ARCHIVE.getName())
                        .toFile(),
                false);
        cluster.startNode(COMPLETE_ARCHIVE);
        waitForStatus(
                COMPLETE_ARCHIVE,
                status -> status.path("firstPosition").asLong() == 1
                        && status.path("holes").isEmpty());
        cluster.killNode(RETURNING_ARCHIVE);
        assertHistoryIsComplete(COMPLETE_ARCHIVE, accountId);
    }

    /** The exchange's first archive starts at a checkpoint, so its log can be executed only from its snapshot. */
    @ParameterizedTest(name = "isFirstArchiveDown={0}")
    @ValueSource(booleans = {false, true})
    void newArchiveGetsTheHistoryOfOneThatLacksTheFirstEntry(boolean isFirstArchiveDown) {
        exchange.start();
        waitUntilLogIsPruned();
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        cluster.startNode(COMPLETE_ARCHIVE);
        waitForStatus(COMPLETE_ARCHIVE, status -> status.path("indexedPosition").asLong() > 0);
        int accountId;
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            trader.placeOrder(createOrder(Side.BUY).setClientOrderId("in-hole"));
            accountId = trader.getAccount().accountId();
        }
        waitUntilLogIsPruned();
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        if (isFirstArchiveDown) {
            cluster.killNode(COMPLETE_ARCHIVE);
            cluster.startNode(RETURNING_ARCHIVE);
            waitForStatus(
                    RETURNING_ARCHIVE, status -> status.path("indexedPosition").asLong() > 0);
        }

        // A gateway reads the archives' files at its start.
        IntStream.range(0, exchange.getDeployment().exchange().gateways().size())
                .mapToObj(Node::ofGateway)
                .forEach(cluster::killNode);
        cluster.start();

        JsonNode expected = waitForStatus(COMPLETE_ARCHIVE, _ -> true);
        assertThat(expected.path("firstPosition").asLong()).isGreaterThan(1);
        waitForStatus(
                RETURNING_ARCHIVE, status -> status.at("/snapshotEpochs/0").equals(expected.at("/snapshotEpochs/0")));
        cluster.killNode(COMPLETE_ARCHIVE);
        assertHistoryIsComplete(RETURNING_ARCHIVE, accountId);
    }

    /** The operators keep what only one archive has until their log is short of space. The commands change no state. */
    private void fillLogUntilPruned(long index) {
        var commands = new Commands();
        int accountId = 100;
        exchange.administer(new AdminCommands()
                .setAccount(accountId, 0, /* requestsPerSecond= */ 1_000_000)
                .issueKey(accountId, accountId, Set.of(Scope.TRADE)));
        try (ExchangeClient trader = exchange.connectClient(accountId).enableResubmission()) {
            Waits.waitUntil("every operator has pruned index=" + index, TIMEOUT, () -> {
                for (int batchCount = 0; batchCount < 10; batchCount++) {
                    IntStream.range(0, 200).forEach(_ -> commands.cancelOrder(0, "unknown"));
                    trader.executeBatch(commands);
                }
                return cluster.listOperators().stream()
                        .allMatch(node -> waitForStatus(node, _ -> true)
                                        .at("/log/baseIndex")
                                        .asLong()
                                > index);
            });
        }
    }

    private void waitUntilLogIsPruned() {
        Node leader = cluster.waitForLeader();
        long lastIndex = waitForStatus(leader, _ -> true).at("/log/lastIndex").asLong();
        Stream.concat(Stream.of(leader), exchange.listFollowers(leader).stream())
                .forEach(node -> waitForStatus(
                        node, status -> status.at("/log/baseIndex").asLong() > lastIndex));
    }

    /** {@code readRows} throws if the history has a gap. */
    private void assertHistoryIsComplete(Node onlyArchive, int accountId) {
        long position = waitForStatus(cluster.waitForLeader(), _ -> true)
                .path("verifiedPosition")
                .asLong();
        waitForStatus(
                cluster.waitForLeader(),
                status -> status.at("/archives/watermark/position").asLong() > position);
        waitForStatus(onlyArchive, status -> status.path("indexedPosition").asLong() > position);
        try (ExchangeClient trader = exchange.connectClient(accountId)) {
            List<String> clientOrderIds =
                    Waits.waitForValue("the gateway reaches " + onlyArchive.getName(), TIMEOUT, () -> {
                        try {
                            return Optional.of(new HistoryClient(trader)
                                    .readRows(HistoryQuery.ORDERS)
                                    .map(OrderState::clientOrderId)
                                    .toList());
                        } catch (ExchangeException.Refused _) {
                            return Optional.empty();
                        }
                    });
            assertThat(clientOrderIds).containsExactly("in-hole");
        }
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
