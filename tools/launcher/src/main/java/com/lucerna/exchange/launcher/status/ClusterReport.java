package com.lucerna.exchange.launcher.status;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The status documents of every server of a deployment at one moment.
 *
 * @param clusters those that are not retired, in ascending order
 * @param nodes grouped by site
 * @param statuses omits the servers that did not answer
 * @param sites omits the servers whose hosts have no site
 */
public record ClusterReport(
        List<ClusterConfig> clusters, List<Node> nodes, Map<Node, JsonNode> statuses, Map<Node, String> sites) {
    private static final List<String> SUMMARY_KEYS = List.of(
            "term", "epoch", "verifiedPosition", "archivedPosition", "generation", "sessionCount", "latestEpoch");

    public static ClusterReport collect(LocalCluster cluster, Duration timeout) {
        List<Node> nodes = new ArrayList<>(cluster.listNodes());
        SiteLayout layout = cluster.getDeployment().loadManifest().getSiteLayout();
        Map<Node, String> sites = new HashMap<>();
        for (Node node : nodes) {
            layout.findSite(node.getStatusAddress(cluster.getDeployment()).getHostString())
                    .ifPresent(site -> sites.put(node, site));
        }
        nodes.sort(Comparator.comparing(node -> sites.getOrDefault(node, "")));
        return new ClusterReport(
                cluster.listGenerations().stream()
                        .map(cluster.getDeployment()::loadCluster)
                        .toList(),
                nodes,
                cluster.getStatusClient().readStatuses(nodes, timeout),
                sites);
    }

    public Optional<Node> findLeader() {
        return StatusClient.selectLeader(statuses);
    }

    /** Returns an operator's role or {@code LOADING}; {@code READY} or {@code NOT_READY}; {@code STALLED}; or {@code UNREACHABLE}. */
    public String describeState(Node node) {
        if (!statuses.containsKey(node)) {
            return "UNREACHABLE";
        }
        if (getStalledPosition(node) != 0) {
            return "STALLED";
        }
        return findOperatorReport(node)
                .map(report -> isLoading(report) ? "LOADING" : report.role().name())
                .orElse(isReady(node) ? "READY" : "NOT_READY");
    }

    /** Returns the log time by which an operator trails the most advanced one, unless it is loading or unreachable. */
    public Optional<Long> findLagMs(Node node) {
        return findOperatorReport(node)
                .filter(report -> !isLoading(report))
                .map(report -> listOperatorReports().stream()
                                .mapToLong(other -> other.execution().timeMs())
                                .max()
                                .orElseThrow()
                        - report.execution().timeMs());
    }

    private static boolean isLoading(OperatorReport report) {
        return report.role() != OperatorRole.LEADER
                && (!report.execution().isLoaded() || report.execution().timeMs() == 0);
    }

    /** Returns the input position at which the engine of an operator or an archive is stalled, and otherwise 0. */
    long getStalledPosition(Node node) {
        JsonNode status = statuses.get(node);
        return status == null ? 0 : status.findPath("stalledPosition").asLong(0);
    }

    /** Returns whether a ready gateway and a leader accept requests, and no server's engine is stalled. */
    public boolean isServing() {
        return hasReadyGateway()
                && findLeader()
                        .flatMap(this::findOperatorReport)
                        .filter(leader -> leader.admission() != Admission.NONE)
                        .isPresent()
                && nodes.stream().allMatch(node -> getStalledPosition(node) == 0);
    }

    boolean isReady(Node node) {
        JsonNode status = statuses.get(node);
        return status != null && status.path("ready").asBoolean(true);
    }

    boolean hasReadyGateway() {
        return nodes.stream().anyMatch(node -> node.kind() == Node.Kind.GATEWAY && isReady(node));
    }

    Optional<OperatorReport> findOperatorReport(Node node) {
        return Optional.ofNullable(node.kind() == Node.Kind.OPERATOR ? statuses.get(node) : null)
                .map(status -> OperatorReport.fromJson(status.toString()));
    }

    List<OperatorReport> listOperatorReports() {
        return nodes.stream().flatMap(node -> findOperatorReport(node).stream()).toList();
    }

    List<OperatorReport> listOperatorReports(int generation) {
        return listOperatorReports().stream()
                .filter(report -> report.generation() == generation)
                .toList();
    }

    /** Returns the report with the process ids that {@code cluster} has on this machine. */
    public ObjectNode toJson(LocalCluster cluster) {
        ObjectNode report = JsonNodeFactory.instance
                .objectNode()
                .put("exchangeId", cluster.getDeployment().exchange().exchangeId())
                .put("leader", findLeader().map(Node::getName).orElse(null));
        ObjectNode servers = report.putObject("servers");
        for (Node node : nodes) {
            servers.putObject(node.getName())
                    .put("kind", node.kind().name())
                    .put("site", sites.get(node))
                    .put("state", describeState(node))
                    .put(
                            "pid",
                            cluster.findProcess(node).map(ProcessHandle::pid).orElse(null))
                    .set("status", statuses.get(node));
        }
        return report;
    }

    /** Returns the sites of which no server answers. */
    List<String> listSilentSites() {
        return sites.values().stream()
                .distinct()
                .sorted()
                .filter(site -> statuses.keySet().stream().noneMatch(node -> site.equals(sites.get(node))))
                .toList();
    }

    public void print(PrintStream output) {
        Set<String> printedSites = new HashSet<>();
        for (Node node : nodes) {
            if (sites.containsKey(node) && printedSites.add(sites.get(node))) {
                output.println("Site " + sites.get(node) + ":");
            }
            JsonNode status = statuses.getOrDefault(node, JsonNodeFactory.instance.objectNode());
            String summary = SUMMARY_KEYS.stream()
                    .filter(status::has)
                    .map(key -> key + "=" + status.get(key))
                    .collect(Collectors.joining(" "));
            output.println(String.format(Locale.ROOT, "%-14s %-11s %s", node.getName(), describeState(node), summary)
                    .stripTrailing());
        }
    }
}
