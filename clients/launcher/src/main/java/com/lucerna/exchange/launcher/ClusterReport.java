package com.lucerna.exchange.launcher;

import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The state of every server of a deployment at one moment. {@code statuses} omits those that did not answer. */
public record ClusterReport(LocalCluster cluster, List<Node> nodes, Map<Node, JsonNode> statuses) {
    private static final List<String> SUMMARY_KEYS = List.of(
            "term", "epoch", "verifiedPosition", "archivedPosition", "generation", "sessionCount", "latestEpoch");

    public static ClusterReport collect(LocalCluster cluster, Duration timeout) {
        List<Node> nodes = cluster.listNodes();
        return new ClusterReport(cluster, nodes, cluster.getStatusClient().readStatuses(nodes, timeout));
    }

    public Optional<Node> findLeader() {
        return StatusClient.selectLeader(statuses);
    }

    public ObjectNode toJson() {
        ObjectNode report = JsonNodeFactory.instance
                .objectNode()
                .put("exchangeId", cluster.getDeployment().exchange().exchangeId())
                .put("leader", findLeader().map(Node::getName).orElse(null));
        ObjectNode servers = report.putObject("servers");
        for (Node node : nodes) {
            servers.putObject(node.getName())
                    .put("kind", node.kind().name())
                    .put("state", describeState(node))
                    .put(
                            "pid",
                            cluster.findProcess(node).map(ProcessHandle::pid).orElse(null))
                    .set("status", statuses.get(node));
        }
        return report;
    }

    public void print(PrintStream output) {
        for (Node node : nodes) {
            JsonNode status = statuses.getOrDefault(node, JsonNodeFactory.instance.objectNode());
            String summary = SUMMARY_KEYS.stream()
                    .filter(status::has)
                    .map(key -> key + "=" + status.get(key))
                    .collect(Collectors.joining(" "));
            output.println(String.format(Locale.ROOT, "%-14s %-11s %s", node.getName(), describeState(node), summary)
                    .stripTrailing());
        }
    }

    private String describeState(Node node) {
        JsonNode status = statuses.get(node);
        if (status == null) {
            return "UNREACHABLE";
        }
        return status.path("role").asString(status.path("ready").asBoolean(true) ? "READY" : "NOT_READY");
    }
}
