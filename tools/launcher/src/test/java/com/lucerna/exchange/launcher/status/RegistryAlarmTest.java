package com.lucerna.exchange.launcher.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.launcher.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RegistryAlarmTest {
    @Test
    void warnsWhenOneMoreFailureStopsDeposits() {
        assertThat(getAlarmMessage(1, 3)).contains("Deposits");
        assertThat(getAlarmMessage(2, 3)).as("the alarm at a bare majority").containsIgnoringCase("deposits");
        assertThat(getAlarmMessage(4, 5)).isEqualTo("It does not answer.");
    }

    private static String getAlarmMessage(int readyCount, int replicaCount) {
        List<Node> replicas =
                IntStream.range(0, replicaCount).mapToObj(Node::ofRegistry).toList();
        Map<Node, JsonNode> statuses = new HashMap<>();
        replicas.subList(0, readyCount)
                .forEach(node -> statuses.put(
                        node, JsonMapper.shared().createObjectNode().put("ready", true)));
        return Alarm.listAlarms(new ClusterReport(List.of(), replicas, statuses, Map.of()), 1, null)
                .getFirst()
                .message();
    }
}
