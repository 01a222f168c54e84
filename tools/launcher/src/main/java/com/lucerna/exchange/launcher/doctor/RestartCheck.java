package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.OperatorReport;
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
            return "it does not answer";
        }
        OperatorReport report = OperatorReport.fromJson(status.toString());
        if (!report.hasRecovered() || report.log().leaderId() < 0) {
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
}
