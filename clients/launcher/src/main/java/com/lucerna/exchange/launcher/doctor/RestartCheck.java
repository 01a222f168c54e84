package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.OperatorReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Checks that a cluster keeps a majority while one of its operators restarts. */
record RestartCheck(Deployment deployment) {
    String checkMajorityRemains(Node node) {
        if (node.kind() != Node.Kind.OPERATOR) {
            return "it is no operator";
        }
        List<Node> operators = Node.listOperators(deployment, node.generation());
        List<Node> voters = new StatusClient(deployment)
                .readStatuses(operators, StatusClient.COMMAND_TIMEOUT).entrySet().stream()
                        .filter(entry -> isVoting(
                                OperatorReport.fromJson(entry.getValue().toString())))
                        .map(Map.Entry::getKey)
                        .toList();
        if (!voters.contains(node)) {
            return "it does not vote now";
        }
        List<String> remainingNames = voters.stream()
                .filter(voter -> !voter.equals(node) && hasTrustedKey(voter))
                .map(Node::getName)
                .toList();
        if (2 * remainingNames.size() <= operators.size()) {
            throw new UserInputException("only operators=" + remainingNames
                    + " vote with a key that this host trusts, which is no majority of operator_count="
                    + operators.size() + "; first install the bundles on the other hosts, and wait until they vote");
        }
        return "operators=" + remainingNames + " remain";
    }

    private static boolean isVoting(OperatorReport report) {
        return report.hasRecovered() && report.log().leaderId() >= 0;
    }

    /** An operator whose key has been replaced votes only over the links that it has already. */
    private boolean hasTrustedKey(Node operator) {
        OperatorConfig config = deployment.loadCluster(operator.generation()).getOperator(operator.id());
        try {
            new NetworkChecks(deployment)
                    .checkHandshake(new RequiredLinks.Endpoint(
                            operator, "peer_port", config.host(), config.peerPort(), config.statusPort()));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
