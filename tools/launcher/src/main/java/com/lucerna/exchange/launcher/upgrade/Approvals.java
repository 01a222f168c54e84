package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Registry;
import java.nio.file.Files;
import java.util.List;

/** Approves a new cluster at the registry, with the signing keys of active operators that are in this deployment directory. */
record Approvals(Deployment deployment, Registry registry) {
    static long getNextAnnouncementId(ClusterHistory history) {
        return 1
                + history.records().stream()
                        .mapToLong(record -> record.announcement().id())
                        .max()
                        .orElse(0);
    }

    /** Returns no operator on the administrator's machine if the operators hold their own keys. */
    List<Node> listLocalApprovers(ClusterConfig standby) {
        return Node.listOperators(deployment, standby.sourceGeneration()).stream()
                .filter(node -> Files.exists(deployment.getSigningKeyFile(node.getName())))
                .toList();
    }

    void postApprovals(ClusterConfig standby, long announcementId) {
        var approval = new Approval(
                deployment.exchange().exchangeId(),
                announcementId,
                DeploymentIdentities.describeCluster(standby),
                standby.rulesVersion(),
                standby.adoptsState());
        for (Node node : listLocalApprovers(standby)) {
            registry.postApproval(SignedApproval.signApproval(
                    approval, node.id(), DeploymentIdentities.loadSigningKey(deployment, node.getName())));
        }
    }
}
