package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.checkpoint.Checkpoint;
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
import java.util.Objects;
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
                .ifPresent(checkpoint -> checkEpochIsHeld(checkpoint, waitingOperators, initialStatuses));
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

    /**
     * A majority saved the registered snapshot, so a majority without it has a disk that was put back. Only the operators
     * that wait continue the log, each from the state that it has loaded. Those of another generation need no check: an
     * earlier one retires, and a later one trades only after a COMMIT entry that follows {@code registered}.
     */
    static void checkEpochIsHeld(Checkpoint registered, List<Node> waitingOperators, Map<Node, JsonNode> statuses) {
        List<Node> continuingOperators = waitingOperators.stream()
                .filter(node -> node.generation() == registered.generation())
                .toList();
        if (continuingOperators.isEmpty()
                || continuingOperators.stream()
                        .map(node -> Objects.requireNonNull(statuses.get(node)).path("execution"))
                        .anyMatch(execution -> execution.path("isLoaded").asBoolean(false)
                                && execution.path("position").asLong(0) >= registered.inputPosition())) {
            return;
        }
        List<String> holderNames = statuses.entrySet().stream()
                .filter(entry -> entry.getKey().generation() == registered.generation())
                // Not certifiedEpoch: an operator takes the latest certificate from the registry.
                .filter(entry ->
                        entry.getValue().path("snapshots").path("savedEpoch").asLong(0) >= registered.epoch())
                .map(entry -> entry.getKey().getName())
                .sorted()
                .toList();
        throw new UserInputException("no waiting operator has loaded the registered checkpoint of epoch="
                + registered.epoch() + ", against which withdrawals may have been paid; "
                + (holderNames.isEmpty()
                        ? "start the missing operator"
                        : "restart the waiting operators, so that they load it from "
                                + String.join(" or ", holderNames))
                + ", or run 'lucerna restore' with an archive or a later backup");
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
