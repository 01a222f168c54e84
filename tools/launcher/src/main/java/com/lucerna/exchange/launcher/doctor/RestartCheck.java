package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.PortProbe;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.provision.LayoutCheck;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.MessageVersions;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Checks that trading and settlement go on while one server restarts. An operator reports on its peers itself. */
record RestartCheck(Deployment deployment) {
    String checkMajorityRemains(Node node) {
        var cluster = new LocalCluster(deployment, /* isDetached= */ true);
        if (!cluster.listNodes().contains(node)) {
            throw new UserInputException("the deployment has no node=" + node.getName());
        }
        if (node.kind() != Node.Kind.OPERATOR) {
            return checkOtherServer(cluster, node);
        }
        JsonNode status = new StatusClient(deployment)
                .readStatuses(List.of(node), StatusClient.COMMAND_TIMEOUT)
                .get(node);
        if (status == null) {
            checkSilentOperator(node);
            return "it does not answer";
        }
        OperatorReport report = OperatorReport.fromJson(status.toString());
        if (!isVoting(report)) {
            return "it does not vote now";
        }
        Boolean hasMajority = report.service() == null ? null : report.service().hasMajorityOfPeers();
        if (hasMajority == null) {
            throw new Check.WarningException("it" + MessageVersions.OLD_RELEASE_REFUSAL);
        }
        if (!hasMajority) {
            throw new UserInputException(
                    "the other operators are no majority: too many are down, recover, replay the"
                            + " log, store no entries or have no link to each other; after a change of keys, install the bundles on all hosts");
        }
        return "a majority remains";
    }

    private String checkOtherServer(LocalCluster cluster, Node node) {
        if (node.kind() == Node.Kind.REGISTRY
                && Node.listRegistryServers(deployment).size() == 1) {
            return "it is the only replica";
        }
        JsonNode status = cluster.getStatusClient()
                .readStatuses(List.of(node), StatusClient.COMMAND_TIMEOUT)
                .get(node);
        if (status == null ? isStopped(node) : !LocalCluster.isReady(status)) {
            return "it serves nobody now";
        }
        if (node.kind() == Node.Kind.REGISTRY && status != null && !status.has("isLeader")) {
            return "it runs a release without replicas, which the others cannot join";
        }
        new LayoutCheck(cluster, nodes -> listServingNodes(cluster, nodes)).checkStop(List.of(node));
        return "enough other servers remain";
    }

    /**
     * A firewall may hide the status ports of other hosts. A server behind one counts if it accepts its clients' connections.
     * So does a suspended one, because this host can lack the manifest that has ended the suspension. */
    private List<Node> listServingNodes(LocalCluster cluster, List<Node> nodes) {
        Map<Node, JsonNode> statuses = cluster.getStatusClient().readStatuses(nodes, StatusClient.COMMAND_TIMEOUT);
        return nodes.stream()
                .filter(node -> statuses.containsKey(node)
                        ? LocalCluster.isReady(statuses.get(node))
                        : probePort(node, getClientPort(node)) == PortProbe.State.RUNNING
                                && probePort(
                                                node,
                                                node.getStatusAddress(deployment)
                                                        .getPort())
                                        != PortProbe.State.RUNNING)
                .toList();
    }

    private int getClientPort(Node node) {
        return node.kind() == Node.Kind.GATEWAY
                ? deployment.exchange().getGateway(node.id()).port()
                : RegistryReplicas.listReplicas(deployment).get(node.id()).port();
    }

    /** An operator that does not answer may still vote, unless it is on this host, which refuses the connection. */
    private void checkSilentOperator(Node node) {
        List<Node> operators = Node.listOperators(deployment, node.generation());
        long voterCount = new StatusClient(deployment)
                        .readStatuses(
                                operators.stream()
                                        .filter(other -> !other.equals(node))
                                        .toList(),
                                StatusClient.COMMAND_TIMEOUT)
                        .values()
                        .stream()
                        .map(status -> OperatorReport.fromJson(status.toString()))
                        .filter(RestartCheck::isVoting)
                        .count();
        if (2 * voterCount <= operators.size() && !isStopped(node)) {
            throw new UserInputException(
                    "it does not answer but may be running, and the other operators that answer are no majority");
        }
    }

    private static boolean isVoting(OperatorReport report) {
        return report.hasRecovered() && report.log().leaderId() >= 0;
    }

    private boolean isStopped(Node node) {
        return probePort(node, node.getStatusAddress(deployment).getPort()) == PortProbe.State.STOPPED;
    }

    private PortProbe.State probePort(Node node, int port) {
        return PortProbe.probeServer(node.getStatusAddress(deployment).getHostString(), PortProbe.TIMEOUT, port)
                .join();
    }
}
