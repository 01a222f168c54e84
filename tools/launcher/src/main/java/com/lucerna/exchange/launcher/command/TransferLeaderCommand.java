package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.AdminRequestSender;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.LeadershipRequestEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code lucerna cluster transfer-leader}. */
@Command(
        name = "transfer-leader",
        description =
                "Make an operator the leader, unless it would serve clients clearly worse. It outranks the preferred site for as long as it leads.")
final class TransferLeaderCommand implements Runnable {
    /** Exceeds the lifetime of the request, so that no transfer follows a reported failure. */
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "OPERATOR", description = "An operator of the active cluster, such as operator-1-2.")
    private String operatorName = "";

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        Node target = Node.parseName(operatorName);
        if (target.kind() != Node.Kind.OPERATOR
                || !deployment.listGenerations().contains(target.generation())
                || !Node.listOperators(deployment, target.generation()).contains(target)) {
            throw new UserInputException("operator=" + operatorName
                    + " is no operator of this deployment; 'lucerna cluster status' lists them");
        }
        var statusClient = new StatusClient(deployment);
        List<Node> operators = Node.listOperators(deployment, target.generation());
        Map<Node, JsonNode> statuses = statusClient.readStatuses(operators, StatusClient.COMMAND_TIMEOUT);
        JsonNode status = statuses.get(target);
        String role = status == null ? "DOWN" : status.path("role").asString("");
        if (!List.of("FOLLOWER", "LEADER").contains(role)) {
            throw new UserInputException("operator=" + operatorName + " has role=" + role + "; expected FOLLOWER");
        }
        try (var _ = new AdminRequestSender(
                deployment, List.of(target), writer -> writer.begin(new LeadershipRequestEncoder()))) {
            if (!Waits.pollUntil(TIMEOUT, () -> isRequestedLeader(statusClient, target))) {
                throw new UserInputException("operator=" + operatorName + " did not become the leader within "
                        + TIMEOUT.toSeconds()
                        + " s: it lags, is short of log space, reaches fewer servers or is much slower"
                        + " than the leader; see 'lucerna cluster status'");
            }
        }
        System.out.println(operatorName + " leads.");
    }

    /** An operator that already leads must have the request too, or the preferred site would take leadership from it. */
    private static boolean isRequestedLeader(StatusClient statusClient, Node target) {
        Map<Node, JsonNode> statuses = statusClient.readStatuses(List.of(target));
        return StatusClient.selectLeader(statuses).equals(Optional.of(target))
                && statuses.values().stream()
                        .allMatch(status -> status.path("service")
                                .path("isLeadershipRequested")
                                .asBoolean(false));
    }
}
