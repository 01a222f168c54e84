package com.lucerna.exchange.launcher.command;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.launcher.Node;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DeclareLostCommandTest {
    private static JsonNode createStatus(long savedEpoch, long certifiedEpoch) {
        return JsonMapper.shared()
                .valueToTree(Map.of("snapshots", Map.of("savedEpoch", savedEpoch, "certifiedEpoch", certifiedEpoch)));
    }

    @Test
    void refusesOperatorsThatAllLackTheRegisteredSnapshot() {
        Map<Node, JsonNode> statuses = Map.of(
                Node.ofOperator(1, 1), createStatus(8, 9),
                Node.ofOperator(1, 2), createStatus(5, 9),
                Node.ofOperator(2, 0), createStatus(9, 9));

        assertThatCode(() -> DeclareLostCommand.checkEpochIsHeld(1, 8, statuses))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> DeclareLostCommand.checkEpochIsHeld(1, 9, statuses))
                .hasMessageContaining("lucerna restore");
    }
}
