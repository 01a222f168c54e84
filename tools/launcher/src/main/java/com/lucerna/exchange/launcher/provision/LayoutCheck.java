package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.launcher.StatusClient;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The checks of every command that adds, moves, removes or restarts a server. They cover each cluster that is not retired.
 *
 * @param readinessFilter returns the ready ones of the given servers
 */
public record LayoutCheck(LocalCluster cluster, UnaryOperator<List<Node>> readinessFilter) {
    private static final int MIN_REMAINING_GATEWAY_COUNT = 2;

    /** For the administrator's directory, which has the latest manifest: a server that it suspends is not ready. */
    public LayoutCheck(LocalCluster cluster) {
        this(cluster, nodes -> listServingNodes(cluster, nodes));
    }

    /** An operator that is cut off from its peers has recovered, but knows no leader. */
    private static List<Node> listServingNodes(LocalCluster cluster, List<Node> nodes) {
        return cluster.getStatusClient().readStatuses(nodes, StatusClient.COMMAND_TIMEOUT).entrySet().stream()
                .filter(entry -> !isSuspended(cluster, entry.getKey())
                        && LocalCluster.isReady(entry.getValue())
                        && hasLeader(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean hasLeader(JsonNode status) {
        return status.path("log").path("leaderId").asInt(0) >= 0;
    }

    /** Throws unless the servers can lose any one site of {@code layout} after the change, and after a pending removal. */
    public void checkSiteLoss(SiteLayout layout, Map<Node, String> newHostsByNode, Collection<Node> removedNodes) {
        Map<Node, String> hostsByNode = new LinkedHashMap<>();
        cluster.listNodes().stream()
                .filter(node -> !removedNodes.contains(node) && !isRemovalPending(node))
                .forEach(node -> hostsByNode.put(
                        node, node.getStatusAddress(cluster.getDeployment()).getHostString()));
        hostsByNode.putAll(newHostsByNode);
        cluster.listGenerations()
                .forEach(generation ->
                        ServerHosts.selectHosts(hostsByNode, generation).checkSiteLoss(layout));
    }

    private boolean isRemovalPending(Node node) {
        return node.kind() == Node.Kind.GATEWAY
                && isSuspended(cluster, node)
                && NodeCertificates.isRevoked(cluster.getDeployment(), node.getName());
    }

    private static boolean isSuspended(LocalCluster cluster, Node node) {
        return cluster.getDeployment().loadManifest().suspendedNodes().contains(node.getName());
    }

    /** Throws unless trading and settlement go on while {@code stoppedNodes} are down. */
    public void checkStop(List<Node> stoppedNodes) {
        Stream.concat(
                        Stream.of(Node.listRegistryServers(cluster.getDeployment())),
                        cluster.listGenerations().stream()
                                .map(generation -> Node.listOperators(cluster.getDeployment(), generation)))
                .filter(group -> !Collections.disjoint(group, stoppedNodes))
                .forEach(group -> checkReadyCount(group, stoppedNodes, group.size() / 2 + 1, "a majority"));
        checkPeers(stoppedNodes);
        List<Node> gateways = Node.listGateways(cluster.getDeployment());
        if (gateways.size() > 1
                && !readinessFilter
                        .apply(gateways.stream().filter(stoppedNodes::contains).toList())
                        .isEmpty()) {
            checkReadyCount(gateways, stoppedNodes, 1, "one");
        }
    }

    /** The other operators can each reach a stopped one, and still lack the links to each other. */
    private void checkPeers(List<Node> stoppedNodes) {
        List<Node> operators = stoppedNodes.stream()
                .filter(node -> node.kind() == Node.Kind.OPERATOR)
                .toList();
        cluster.getStatusClient()
                .readStatuses(operators, StatusClient.COMMAND_TIMEOUT)
                .forEach((node, status) -> {
                    if (LocalCluster.isReady(status)
                            && hasLeader(status)
                            && !status.path("service")
                                    .path("hasMajorityOfPeers")
                                    .asBoolean(true)) {
                        throw new UserInputException(
                                "node=" + node.getName()
                                        + " reports that the other operators could not serve orders without it; repair them or their links first");
                    }
                });
    }

    /** Throws unless enough gateways remain to exclude {@code removedGateways} and to take over as witnesses. */
    void checkGatewayRemoval(List<Node> removedGateways) {
        List<Node> gateways = Node.listGateways(cluster.getDeployment());
        int minCount = Math.max(MIN_REMAINING_GATEWAY_COUNT, gateways.size() / 2 + 1);
        if (gateways.size() - removedGateways.size() < minCount) {
            throw new UserInputException("at least " + minCount + " of " + gateways.size()
                    + " gateways must remain, to take over as witnesses");
        }
        checkSiteLoss(cluster.getDeployment().loadManifest().getSiteLayout(), Map.of(), removedGateways);
        checkReadyCount(gateways, removedGateways, minCount, "at least " + minCount);
    }

    private void checkReadyCount(List<Node> group, List<Node> stoppedNodes, int minCount, String minCountText) {
        List<Node> readyNodes = readinessFilter.apply(
                group.stream().filter(node -> !stoppedNodes.contains(node)).toList());
        if (readyNodes.size() < minCount) {
            throw new UserInputException(minCountText + " of " + listNames(group) + " must stay and be ready, but only "
                    + listNames(readyNodes)
                    + " would; start the others, repeat an interrupted change first, or move fewer at a time");
        }
    }

    private static List<String> listNames(List<Node> nodes) {
        return nodes.stream().map(Node::getName).toList();
    }
}
