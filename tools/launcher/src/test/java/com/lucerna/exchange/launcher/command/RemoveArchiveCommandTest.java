package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.launcher.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RemoveArchiveCommandTest {
    private static final String COMPLETE = "{'firstPosition': 1, 'archivedPosition': 90, 'lagMs': 20, 'holes': []}";

    private static long computePosition(long epoch) {
        return epoch * 10;
    }

    private static void checkRemoval(String otherStatus) {
        RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)),
                Map.of(Node.ofArchive(0), parseStatus(COMPLETE), Node.ofArchive(1), parseStatus(otherStatus)),
                RemoveArchiveCommandTest::computePosition);
    }

    private static JsonNode parseStatus(String text) {
        return JsonMapper.shared().readTree(text.replace('\'', '"'));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"[5] | true", "[4, 5, 9] | true", "[] | false", "[2, 4] | false", "[2, 6, 7, 9] | false"})
    void needsOnlyTheFirstSnapshotAfterAHole(String otherEpochs, boolean isAccepted) {
        String status = COMPLETE.replace("[]", "[{'firstPosition': 41, 'lastPosition': 50}], 'snapshotEpochs': EPOCHS");
        Map<Node, JsonNode> statuses = Map.of(
                Node.ofArchive(0),
                parseStatus(status.replace("EPOCHS", "[2, 5, 7, 9]")),
                Node.ofArchive(1),
                parseStatus(status.replace("EPOCHS", otherEpochs)));

        Throwable refusal = catchThrowable(() -> RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)), statuses, RemoveArchiveCommandTest::computePosition));

        if (isAccepted) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).hasMessageContaining("no other running archive");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "'expiryTimeMs': 500 | 'firstPosition': 17, 'replayStartTimeMs': 499 | true",
                "'expiryTimeMs': 500 | 'firstPosition': 18, 'replayStartTimeMs': 499 | true",
                "'expiryTimeMs': 500 | 'firstPosition': 17, 'replayStartTimeMs': 500 | false",
                "'expiryTimeMs': 500 | 'firstPosition': 17, 'replayStartTimeMs': 0 | false",
                "'expiryTimeMs': 500 | 'firstPosition': 17 | false",
                "'expiryTimeMs': 500 | 'firstPosition': 17, 'replayStartTimeMs': 499, 'holes': [{'lastPosition': 70}] | false",
                "'expiryTimeMs': 0 | 'firstPosition': 17, 'replayStartTimeMs': 499, 'expiryTimeMs': 500 | false",
                "'lagMs': 0 | 'firstPosition': 17, 'replayStartTimeMs': 499, 'expiryTimeMs': 500 | false"
            },
            quoteCharacter = '"')
    void needsNoHistoryThatHasExpiredInTheRemovedArchive(String ownFields, String otherFields, boolean isAccepted) {
        Map<Node, JsonNode> statuses = Map.of(
                Node.ofArchive(0),
                parseStatus("{'firstPosition': 17, 'snapshotEpochs': [3, 12], " + ownFields + "}"),
                Node.ofArchive(1),
                parseStatus("{'archivedPosition': 90, 'snapshotEpochs': [6, 12], " + otherFields + "}"));

        Throwable refusal = catchThrowable(() -> RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)), statuses, RemoveArchiveCommandTest::computePosition));

        if (isAccepted) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).hasMessageContaining("no other running archive");
        }
    }

    @Test
    void silentArchiveMayHoldTheWholeHistory() {
        assertThatCode(() -> checkSilentRemoval(COMPLETE)).doesNotThrowAnyException();
        for (String otherStatus : List.of(
                COMPLETE.replace(": 1,", ": 50,"),
                COMPLETE.replace("20", "60000"),
                COMPLETE.replace("[]", "[{'firstPosition': 5}]"))) {
            assertThatThrownBy(() -> checkSilentRemoval(otherStatus)).hasMessageContaining("does not answer");
        }
        assertThatThrownBy(() -> RemoveArchiveCommand.checkHistoryIsCopied(
                        List.of(Node.ofArchive(0)), Map.of(), RemoveArchiveCommandTest::computePosition))
                .hasMessageContaining("--accept-loss");
    }

    private static void checkSilentRemoval(String otherStatus) {
        RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)),
                Map.of(Node.ofArchive(1), parseStatus(otherStatus)),
                RemoveArchiveCommandTest::computePosition);
    }

    @Test
    void refusesUntilAnotherArchiveHasTheWholeHistory() {
        assertThatCode(() -> checkRemoval(COMPLETE)).doesNotThrowAnyException();
        for (String otherStatus : List.of(
                COMPLETE.replace(": 1,", ": 50,"),
                COMPLETE.replace("90", "0"),
                COMPLETE.replace("20", "60000"),
                COMPLETE.replace("[]", "[{'firstPosition': 5}]"))) {
            assertThatThrownBy(() -> checkRemoval(otherStatus)).hasMessageContaining("no other running archive");
        }
    }
}
