package com.lucerna.exchange.launcher.upgrade;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.ReturnLoss;
import com.lucerna.exchange.launcher.AdminRequestSender;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.handoff.HandoffCoordinator;
import com.lucerna.exchange.protocol.sbe.ReturnConsentEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** The administrator's consent to the {@linkplain ReturnLoss losses} of a handoff from the active cluster to earlier rules. */
final class ReturnConsent {
    static final String OPTION_DESCRIPTION =
            "Allows a return to earlier rules that drops state, such as transfer ids. Without it the command lists that state.";

    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);
    private static final int ALL_LOSSES = -1;

    private final LocalCluster cluster;
    private final List<Node> operators;
    private final int activeVersion;
    private final int targetVersion;

    ReturnConsent(LocalCluster cluster, int activeGeneration, int targetVersion) {
        this.cluster = cluster;
        this.targetVersion = targetVersion;
        operators = Node.listOperators(cluster.getDeployment(), activeGeneration);
        activeVersion = cluster.getDeployment().loadCluster(activeGeneration).rulesVersion();
    }

    /** Throws if the present state needs consent. The active cluster's leader repeats this check until the handoff commits. */
    void checkUnneeded() {
        if (targetVersion >= activeVersion) {
            return;
        }
        // An operator of an earlier release neither reports its losses nor aborts for them.
        int mask = readHandoffs().stream()
                .mapToInt(handoff -> Objects.requireNonNullElse(handoff.returnLossMask(), ALL_LOSSES))
                .reduce(0, (left, right) -> left | right);
        List<String> losses = ReturnLoss.describeLosses(mask, activeVersion, targetVersion);
        if (!losses.isEmpty()) {
            throw new UserInputException(HandoffCoordinator.formatLosses(targetVersion, losses));
        }
    }

    /** Gives the consent to the running operators. One that misses it, or restarts, aborts the handoff if it leads. */
    void sendConsent(long announcementId) {
        if (targetVersion >= activeVersion || isDelivered(announcementId)) {
            return;
        }
        try (var _ = new AdminRequestSender(
                cluster.getDeployment(),
                operators,
                writer -> writer.begin(new ReturnConsentEncoder()).announcementId(announcementId))) {
            Waits.pollUntil(DELIVERY_TIMEOUT, () -> isDelivered(announcementId));
        }
    }

    private boolean isDelivered(long announcementId) {
        List<OperatorReport.Handoff> handoffs = readHandoffs();
        return !handoffs.isEmpty()
                && handoffs.stream()
                        .allMatch(handoff -> handoff.returnLossMask() == null
                                || handoff.consentedAnnouncementId() == announcementId);
    }

    private List<OperatorReport.Handoff> readHandoffs() {
        return cluster.getStatusClient().readStatuses(operators, StatusClient.POLL_TIMEOUT).values().stream()
                .map(status -> OperatorReport.fromJson(status.toString()).handoff())
                .toList();
    }
}
