package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.AdminRequestSender;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.LossDeclarationEncoder;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code lucerna declare-lost}. */
@Command(
        name = "declare-lost",
        description =
                "Lets the operators that wait for a missing operator or gateway recover without it. Without --accept-loss it only reports what may be lost.")
public final class DeclareLostCommand implements Subcommand, Runnable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(paramLabel = "SERVER", description = "An operator or gateway that the operators' alarm names.")
    private String serverName = "";

    @Option(names = "--accept-loss", description = "Confirms that acknowledged orders may be lost.")
    private boolean isLossAccepted;

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        Node server = Node.parseName(serverName);
        var statusClient = new StatusClient(deployment);
        Map<Node, JsonNode> initialStatuses = statusClient.readStatuses(
                deployment.listGenerations().stream()
                        .flatMap(generation -> Node.listOperators(deployment, generation).stream())
                        .toList(),
                StatusClient.COMMAND_TIMEOUT);
        List<Node> waitingOperators = listWaitingOperators(initialStatuses);
        if (waitingOperators.isEmpty()) {
            throw new UserInputException("no running operator waits for server=" + serverName
                    + "; 'lucerna cluster status' names the servers that they wait for");
        }
        HttpRegistry.createClient(deployment)
                .findLatestCheckpoint()
                .map(CheckpointCertificate::checkpoint)
                .filter(checkpoint ->
                        waitingOperators.stream().anyMatch(node -> node.generation() == checkpoint.generation()))
                .ifPresent(
                        checkpoint -> checkEpochIsHeld(checkpoint.generation(), checkpoint.epoch(), initialStatuses));
        String waitingNames =
                String.join(", ", waitingOperators.stream().map(Node::getName).toList());
        if (!isLossAccepted) {
            throw new UserInputException("if the disk of " + waitingNames + " was put back to an earlier state, the "
                    + "acknowledged orders since then are lost for good; start " + serverName
                    + " if you can, or repeat with --accept-loss");
        }
        boolean isOperator = server.kind() == Node.Kind.OPERATOR;
        try (var _ = new AdminRequestSender(
                deployment,
                waitingOperators,
                writer -> writer.begin(new LossDeclarationEncoder())
                        .operatorId(isOperator ? server.id() : -1)
                        .gatewayIndex(isOperator ? -1 : server.id()))) {
            Waits.waitUntil(waitingNames + " to accept the declaration", TIMEOUT, () -> {
                Map<Node, JsonNode> statuses = statusClient.readStatuses(waitingOperators);
                return statuses.size() == waitingOperators.size()
                        && listWaitingOperators(statuses).isEmpty();
            });
        }
        System.out.println("declared " + serverName + " lost for the present recovery of " + waitingNames);
    }

    /** A majority saved the registered snapshot, so a majority without it has a disk that was put back. */
    static void checkEpochIsHeld(int generation, long registeredEpoch, Map<Node, JsonNode> statuses) {
        long heldEpoch = statuses.entrySet().stream()
                .filter(entry -> entry.getKey().generation() == generation)
                // Not certifiedEpoch: an operator takes the latest certificate from the registry.
                .mapToLong(entry ->
                        entry.getValue().path("snapshots").path("savedEpoch").asLong(0))
                .max()
                .orElse(0);
        if (heldEpoch < registeredEpoch) {
            throw new UserInputException("the running operators hold epoch=" + heldEpoch
                    + ", before the registered checkpoint of epoch=" + registeredEpoch
                    + ", against which withdrawals may have been paid; start the missing operator, or run "
                    + "'lucerna restore' with an archive or a later backup");
        }
    }

    private List<Node> listWaitingOperators(Map<Node, JsonNode> statuses) {
        return statuses.entrySet().stream()
                .filter(entry -> entry.getValue()
                        .path("awaitedServers")
                        .valueStream()
                        .anyMatch(name -> name.asString().equals(serverName)))
                .map(Map.Entry::getKey)
                .toList();
    }
}
