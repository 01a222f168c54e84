package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.AdminRequestSender;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.RecordedBuilds;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.ProvisioningLock;
import com.lucerna.exchange.protocol.sbe.RulesRaiseRequestEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The second step of an upgrade, which cannot be reversed: has the active cluster log a later rules version. */
public final class RulesRaise {
    static final String ASSUMPTION_OPTION = "--assume-upgraded";

    private static final Duration LOGGING_TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final Deployment deployment;

    public RulesRaise(LocalCluster cluster) {
        this.cluster = cluster;
        deployment = cluster.getDeployment();
    }

    /**
     * Raises the rules to {@code rulesVersion}, and returns false if the exchange already runs that or a later version.
     *
     * @param assumedNodes servers that count as upgraded if they do not answer
     * @throws UserInputException if a server may lack those rules
     */
    public boolean raiseRules(int rulesVersion, Set<Node> assumedNodes) {
        return ProvisioningLock.callWithUpgradeLock(deployment, () -> {
            var upgrade = new Upgrade(cluster);
            int generation = upgrade.findActiveGeneration();
            boolean isDue = upgrade.readActiveRulesVersion() < rulesVersion;
            if (isDue) {
                checkOnlyGeneration(generation, cluster.listGenerations());
                List<Node> nodes = cluster.listNodes();
                checkBuilds(
                        rulesVersion,
                        nodes,
                        cluster.getStatusClient().readStatuses(nodes, StatusClient.COMMAND_TIMEOUT),
                        assumedNodes);
                new RecordedBuilds(deployment).deletePin(generation);
                sendUntilLogged(generation, rulesVersion);
            }
            return isDue;
        });
    }

    /** A new cluster could no longer take over, and an old one shows that the handoff is incomplete. */
    static void checkOnlyGeneration(int activeGeneration, List<Integer> generations) {
        for (int generation : generations) {
            if (generation != activeGeneration) {
                throw new UserInputException(
                        "the rules are raised only while no other cluster than the active generation="
                                + activeGeneration + " exists; "
                                + (generation > activeGeneration ? "complete its handoff, or " : "")
                                + "run 'lucerna upgrade retire --generation " + generation + "'");
            }
        }
    }

    static void checkBuilds(int rulesVersion, List<Node> nodes, Map<Node, JsonNode> statuses, Set<Node> assumedNodes) {
        for (Node node : assumedNodes) {
            if (!nodes.contains(node)) {
                throw new UserInputException(
                        ASSUMPTION_OPTION + " names " + node.getName() + ", which is no server of the exchange");
            }
        }
        // Gateways and the registry have no engine. They need the messages of the operators' release.
        int schemaVersion = statuses.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == Node.Kind.OPERATOR)
                .mapToInt(entry -> entry.getValue().path("schemaVersion").asInt(0))
                .min()
                .orElse(0);
        List<Node> outdatedNodes = statuses.entrySet().stream()
                .filter(entry -> switch (entry.getKey().kind()) {
                    case OPERATOR, ARCHIVE ->
                        entry.getValue().path("maxRulesVersion").asInt(0) < rulesVersion;
                    case GATEWAY, REGISTRY ->
                        entry.getValue().path("schemaVersion").asInt(0) < Math.max(1, schemaVersion);
                })
                .map(Map.Entry::getKey)
                .toList();
        if (!outdatedNodes.isEmpty()) {
            throw new UserInputException("these servers run a build without rulesVersion=" + rulesVersion + ": "
                    + joinNames(outdatedNodes)
                    + ". Upgrade them, and then run 'lucerna upgrade raise-rules'");
        }
        List<Node> silentNodes = nodes.stream()
                .filter(node -> !statuses.containsKey(node) && !assumedNodes.contains(node))
                .toList();
        if (!silentNodes.isEmpty()) {
            throw new UserInputException(
                    "these servers do not answer, and may run a build without rulesVersion=" + rulesVersion
                            + ". Start or remove them, and run 'lucerna upgrade raise-rules'. If they will start on a build that has it, add "
                            + ASSUMPTION_OPTION + " " + joinNames(silentNodes));
        }
    }

    private static String joinNames(List<Node> nodes) {
        return nodes.stream().map(Node::getName).collect(Collectors.joining(","));
    }

    /** A leader takes inputs only once it has verified its whole log, so a majority has then executed the entry. */
    private void sendUntilLogged(int generation, int rulesVersion) {
        List<Node> operators = Node.listOperators(deployment, generation);
        try (var _ = new AdminRequestSender(
                deployment,
                operators,
                writer -> writer.begin(new RulesRaiseRequestEncoder()).rulesVersion(rulesVersion))) {
            Waits.waitUntil(
                    "a leader runs rulesVersion=" + rulesVersion
                            + "; the raise may still take effect, which a repetition of the command shows",
                    LOGGING_TIMEOUT,
                    () -> readLeaderRulesVersion(operators).orElse(0) >= rulesVersion);
        }
    }

    private Optional<Integer> readLeaderRulesVersion(List<Node> operators) {
        Map<Node, JsonNode> statuses = cluster.getStatusClient().readStatuses(operators);
        return StatusClient.selectLeader(statuses)
                .map(statuses::get)
                .map(status -> status.path("execution").path("rulesVersion").asInt(0));
    }
}
