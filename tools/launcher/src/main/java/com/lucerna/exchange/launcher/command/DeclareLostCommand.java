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
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.protocol.sbe.LossDeclarationEncoder;
import com.lucerna.exchange.replay.KeyRollback;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
                "Lets the operators that wait for a missing operator or gateway recover without it, or prune their log without the archives, or lets the registry go on without an operator's receipt. Without --accept-loss it only reports what may be lost.")
public final class DeclareLostCommand implements Subcommand, Runnable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final String ARCHIVES = "archives";

    /** The fields of the message. */
    private record LossDeclaration(int operatorId, int gatewayIndex, boolean areArchivesLost) {}

    private record CertifiedEpoch(int generation, long epoch, long inputPosition) {}

    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Parameters(
            paramLabel = "SERVER",
            description = "An operator or gateway that the operators' alarm names, or 'archives'.")
    private String serverName = "";

    @Option(
            names = "--accept-loss",
            description = "Confirms that acknowledged orders, or a part of the history, may be lost.")
    private boolean isLossAccepted;

    @Override
    public void run() {
        Deployment deployment = deploymentOption.loadDeployment();
        LossDeclaration declaration = parseDeclaration();
        var statusClient = StatusClient.createAuthenticated(deployment);
        Map<Node, JsonNode> initialStatuses = statusClient.readStatuses(
                deployment.listGenerations().stream()
                        .flatMap(generation -> Node.listOperators(deployment, generation).stream())
                        .toList(),
                StatusClient.COMMAND_TIMEOUT);
        List<Node> waitingOperators = listWaitingOperators(initialStatuses);
        if (waitingOperators.isEmpty()) {
            declareLostToRegistry(deployment);
            return;
        }
        if (!declaration.areArchivesLost()) {
            try (HttpRegistry registry = HttpRegistry.createClient(deployment).acceptUnconfirmedReads()) {
                registry.findLatestCheckpoint()
                        .map(CheckpointCertificate::checkpoint)
                        .ifPresent(checkpoint -> checkEpochIsHeld(checkpoint, waitingOperators, initialStatuses));
                checkKeyChangesAreHeld(
                        deployment,
                        registry.readAllKeyChanges(),
                        listContinuingOperators(waitingOperators, initialStatuses));
            } catch (RegistryUnavailableException _) {
                checkCertifiedEpochIsHeld(waitingOperators, initialStatuses);
                System.out.println(
                        "The registry does not answer, so only the operators' certificates were checked. If the registry has a later checkpoint, settlement will need 'lucerna restore'."
                                + " The changes of keys were not checked: after a rollback, a revoked key could work again, and a lost key's secret go to another trader. Start the registry first if you can.");
            }
        }
        String waitingNames =
                String.join(", ", waitingOperators.stream().map(Node::getName).toList());
        if (!isLossAccepted && declaration.areArchivesLost()) {
            throw new UserInputException(
                    waitingNames + " will prune entries that no complete archive has, which leaves "
                            + "a hole in the history for good; start that archive if you can, or repeat with --accept-loss");
        }
        if (!isLossAccepted) {
            throw new UserInputException("if the disk of " + waitingNames + " was put back to an earlier state, the "
                    + "acknowledged orders since then are lost for good; start " + serverName
                    + " if you can, or repeat with --accept-loss");
        }
        try (var _ = new AdminRequestSender(
                deployment,
                waitingOperators,
                writer -> writer.begin(new LossDeclarationEncoder())
                        .operatorId(declaration.operatorId())
                        .gatewayIndex(declaration.gatewayIndex())
                        .areArchivesLost(FrameWriter.toFlag(declaration.areArchivesLost())))) {
            Waits.waitUntil(waitingNames + " to accept the declaration", TIMEOUT, () -> {
                Map<Node, JsonNode> statuses = statusClient.readStatuses(waitingOperators);
                return statuses.size() == waitingOperators.size()
                        && listWaitingOperators(statuses).isEmpty();
            });
        }
        System.out.println("declared " + serverName + " lost for "
                + (declaration.areArchivesLost() ? "" : "the present recovery of ") + waitingNames);
    }

    /** Returns the operators of the waiting clusters that no waiting one misses. Any of them can lead after the declaration. */
    static List<Node> listContinuingOperators(List<Node> waitingOperators, Map<Node, JsonNode> statuses) {
        return statuses.keySet().stream()
                .filter(node ->
                        waitingOperators.stream().anyMatch(waiting -> waiting.generation() == node.generation()))
                .filter(node -> waitingOperators.contains(node)
                        || waitingOperators.stream()
                                .noneMatch(waiting ->
                                        awaitsServer(Objects.requireNonNull(statuses.get(waiting)), node.getName())))
                .toList();
    }

    private static boolean awaitsServer(JsonNode status, String name) {
        return status.path("awaitedServers")
                .valueStream()
                .anyMatch(awaited -> awaited.asString().equals(name));
    }

    /** A waiting operator executes no entry, so only its log can show that. The one with the longest log will lead. */
    private static void checkKeyChangesAreHeld(Deployment deployment, KeyChanges registered, List<Node> operators) {
        List<String> lostChanges = List.of();
        List<String> remoteNames = new ArrayList<>();
        for (Node operator : operators) {
            Path directory = deployment.getDataDirectory(operator.getName());
            if (!Files.isDirectory(directory) || !OfflineLogReader.hasLog(new DirectVolume(directory))) {
                remoteNames.add(operator.getName());
                continue;
            }
            try {
                lostChanges = KeyRollback.listLostChanges(deployment, operator.getName(), registered);
            } catch (UserInputException | IllegalStateException | UncheckedIOException e) {
                System.out.println("warning: cannot replay " + operator.getName() + ": " + e.getMessage());
                remoteNames.add(operator.getName());
                continue;
            }
            if (lostChanges.isEmpty()) {
                return;
            }
        }
        if (remoteNames.isEmpty()) {
            throw new UserInputException("the running operators lack " + String.join(", ", lostChanges)
                    + ", so they would accept a revoked key, or give a lost key's secret to another trader;"
                    + " start the missing operator, or run 'lucerna restore'");
        }
        System.out.println("The changes of keys were not checked for " + String.join(", ", remoteNames)
                + ". First run 'lucerna restore NAME' on their hosts, which changes nothing. If each lists a change after '"
                + KeyRollback.REPORT_PREFIX.strip() + "', restore instead.");
    }

    /** The registry waits for an operator while the running majority lacks receipts, as after a restore. */
    private void declareLostToRegistry(Deployment deployment) {
        if (!listOperatorsAwaitedByRegistry(deployment).contains(serverName)) {
            throw new UserInputException("no running operator waits for server=" + serverName
                    + ", nor does a running registry; 'lucerna cluster status' names the servers that they wait for");
        }
        if (!isLossAccepted) {
            throw new UserInputException("if the registry's disks were put back to an earlier state, only " + serverName
                    + " can show that. Without it, wallets stay at that state, and the claims since then can be repeated; start "
                    + serverName + " if you can, or repeat with --accept-loss");
        }
        try (HttpRegistry registry = HttpRegistry.createClient(deployment, Deployment.ADMINISTRATOR_NAME)) {
            registry.declareOperatorLost(serverName);
        } catch (RegistryException e) {
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
        System.out.println("declared " + serverName + " lost for the present confirmation of the registry's journal");
    }

    private static List<String> listOperatorsAwaitedByRegistry(Deployment deployment) {
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            return registry.listAwaitedOperators();
        } catch (RegistryUnavailableException _) {
            return List.of();
        }
    }

    private LossDeclaration parseDeclaration() {
        if (serverName.equals(ARCHIVES)) {
            return new LossDeclaration(-1, -1, true);
        }
        Node server = Node.parseName(serverName);
        if (server.kind() == Node.Kind.ARCHIVE) {
            throw new UserInputException("operators wait for any complete archive, not for server=" + serverName
                    + "; run '" + ArchivePin.DECLARATION_COMMAND + "'");
        }
        boolean isOperator = server.kind() == Node.Kind.OPERATOR;
        return new LossDeclaration(isOperator ? server.id() : -1, isOperator ? -1 : server.id(), false);
    }

    /**
     * A majority saved the registered snapshot, so a majority without it has a disk that was put back. Only the operators
     * that wait continue the log, each from the state that it has loaded. Those of another generation need no check: an
     * earlier one retires, and a later one trades only after a COMMIT entry that follows {@code registered}.
     */
    static void checkEpochIsHeld(Checkpoint registered, List<Node> waitingOperators, Map<Node, JsonNode> statuses) {
        checkEpochIsHeld(
                new CertifiedEpoch(registered.generation(), registered.epoch(), registered.inputPosition()),
                waitingOperators,
                statuses);
    }

    private static void checkEpochIsHeld(
            CertifiedEpoch registered, List<Node> waitingOperators, Map<Node, JsonNode> statuses) {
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

    /** The same check against the latest certificate of each operator that answers. */
    static void checkCertifiedEpochIsHeld(List<Node> waitingOperators, Map<Node, JsonNode> statuses) {
        statuses.forEach((node, status) -> {
            JsonNode snapshots = status.path("snapshots");
            var certified = new CertifiedEpoch(
                    node.generation(),
                    snapshots.path("certifiedEpoch").asLong(0),
                    snapshots.path("certifiedPosition").asLong(0));
            if (certified.epoch() > 0) {
                checkEpochIsHeld(certified, waitingOperators, statuses);
            }
        });
    }

    private List<Node> listWaitingOperators(Map<Node, JsonNode> statuses) {
        return statuses.entrySet().stream()
                .filter(entry -> isWaiting(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isWaiting(JsonNode status) {
        return serverName.equals(ARCHIVES)
                ? status.path("alarms")
                        .valueStream()
                        .anyMatch(alarm -> alarm.asString().contains(ArchivePin.DECLARATION_COMMAND))
                : awaitsServer(status, serverName);
    }
}
