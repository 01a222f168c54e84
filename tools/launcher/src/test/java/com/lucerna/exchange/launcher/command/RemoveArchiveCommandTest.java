package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.launcher.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RemoveArchiveCommandTest {
    private static final String COMPLETE = "{'firstPosition': 1, 'archivedPosition': 90, 'lagMs': 20, 'holes': []}";

    private static void checkRemoval(String otherStatus) {
        RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)),
                Map.of(Node.ofArchive(0), parseStatus(COMPLETE), Node.ofArchive(1), parseStatus(otherStatus)));
    }

    private static JsonNode parseStatus(String text) {
        return JsonMapper.shared().readTree(text.replace('\'', '"'));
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
        assertThatThrownBy(() -> RemoveArchiveCommand.checkHistoryIsCopied(List.of(Node.ofArchive(0)), Map.of()))
                .hasMessageContaining("--accept-loss");
    }

    private static void checkSilentRemoval(String otherStatus) {
        RemoveArchiveCommand.checkHistoryIsCopied(
                List.of(Node.ofArchive(0)), Map.of(Node.ofArchive(1), parseStatus(otherStatus)));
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
