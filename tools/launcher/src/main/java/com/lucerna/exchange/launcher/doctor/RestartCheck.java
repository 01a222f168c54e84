package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.OperatorReport;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Checks that a cluster keeps a majority while one of its operators restarts. It asks only that operator. */
record RestartCheck(Deployment deployment) {
    String checkMajorityRemains(Node node) {
        if (!new LocalCluster(deployment, /* isDetached= */ true).listNodes().contains(node)) {
            throw new UserInputException("the deployment has no node=" + node.getName());
        }
        if (node.kind() != Node.Kind.OPERATOR) {
            return "it is no operator";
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
            throw new Check.WarningException("it runs an earlier release, which does not report on its peers");
        }
        if (!hasMajority) {
            throw new UserInputException(
                    "the other operators are no majority: too many are down, recover, replay the"
                            + " log, store no entries or have no link to each other; after a change of keys, install the bundles on all hosts");
        }
        return "a majority remains";
    }

    /** An operator that does not answer may still vote, unless its host refuses the connection. */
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
        ClusterConfig.OperatorConfig operator =
                deployment.loadCluster(node.generation()).getOperator(node.id());
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(operator.host(), operator.statusPort()),
                    Math.toIntExact(StatusClient.COMMAND_TIMEOUT.toMillis()));
            return false;
        } catch (IOException e) {
            return e instanceof ConnectException;
        }
    }
}
