package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.launcher.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DeclareLostCommandTest {
    private static final Checkpoint REGISTERED =
            new Checkpoint("test", 1, 9, 90, 4, Digest.ZERO, Digest.ZERO, Digest.ZERO, 0, 0);
    private static final Node FIRST = Node.ofOperator(1, 0);
    private static final List<Node> WAITING = List.of(Node.ofOperator(1, 1), Node.ofOperator(1, 2));

    /** Each epoch has 10 entries, and every operator has the registered certificate. */
    private static JsonNode createStatus(long savedEpoch, long loadedEpoch) {
        return JsonMapper.shared()
                .valueToTree(Map.of(
                        "snapshots",
                        Map.of(
                                "savedEpoch",
                                savedEpoch,
                                "certifiedEpoch",
                                REGISTERED.epoch(),
                                "certifiedPosition",
                                REGISTERED.inputPosition()),
                        "execution",
                        Map.of("isLoaded", true, "position", 10 * loadedEpoch)));
    }

    private static void checkStatuses(JsonNode waitingStatus, Node otherNode, JsonNode otherStatus) {
        DeclareLostCommand.checkEpochIsHeld(
                REGISTERED,
                WAITING,
                Map.of(
                        WAITING.getFirst(),
                        waitingStatus,
                        WAITING.getLast(),
                        createStatus(5, 5),
                        otherNode,
                        otherStatus));
    }

    @Test
    void acceptsOneWaitingOperatorWithTheRegisteredState() {
        assertThatCode(() -> checkStatuses(createStatus(9, 9), FIRST, createStatus(0, 0)))
                .doesNotThrowAnyException();
    }

    @Test
    void refusesOperatorsThatAllLackTheRegisteredSnapshot() {
        assertThatThrownBy(() -> checkStatuses(createStatus(8, 8), Node.ofOperator(2, 0), createStatus(9, 9)))
                .hasMessageContainingAll("start the missing operator", "lucerna restore");
    }

    @Test
    void refusesIfOnlyAnOperatorThatDoesNotWaitHasTheSnapshot() {
        assertThatThrownBy(() -> checkStatuses(createStatus(8, 8), FIRST, createStatus(9, 9)))
                .hasMessageContaining("load it from operator-1-0");
    }

    @Test
    void refusesIfTheSnapshotIsSavedButNotLoaded() {
        assertThatThrownBy(() -> checkStatuses(createStatus(9, 8), FIRST, createStatus(0, 0)))
                .hasMessageContaining("load it from operator-1-1");
    }

    @Test
    void searchesKeyChangesInEveryLogThatTheRecoveryHears() {
        Node waiting = WAITING.getFirst();
        JsonNode followerStatus = createStatus(9, 9);
        Map<Node, JsonNode> statuses = Map.of(
                waiting,
                JsonMapper.shared()
                        .valueToTree(Map.of(
                                "awaitedServers", List.of(WAITING.getLast().getName()))),
                WAITING.getLast(),
                followerStatus,
                FIRST,
                followerStatus,
                Node.ofOperator(2, 0),
                followerStatus);

        assertThat(DeclareLostCommand.listContinuingOperators(List.of(waiting), statuses))
                .containsExactlyInAnyOrder(waiting, FIRST);
    }

    @Test
    void checksTheOperatorsCertificatesWithoutTheRegistry() {
        DeclareLostCommand.checkCertifiedEpochIsHeld(List.of(FIRST), Map.of(FIRST, createStatus(9, 9)));
        assertThatThrownBy(() ->
                        DeclareLostCommand.checkCertifiedEpochIsHeld(List.of(FIRST), Map.of(FIRST, createStatus(8, 8))))
                .hasMessageContaining("epoch=9");
    }

    @Test
    void acceptsAStandbyClusterThatLagsBehindTheActiveOne() {
        Node standby = Node.ofOperator(2, 0);

        assertThatCode(() -> DeclareLostCommand.checkEpochIsHeld(
                        REGISTERED, List.of(standby), Map.of(standby, createStatus(5, 5))))
                .doesNotThrowAnyException();
    }
}
