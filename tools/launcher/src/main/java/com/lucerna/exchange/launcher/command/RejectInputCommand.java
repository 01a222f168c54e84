package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.InputRejection;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.operator.snapshot.store.OutputMarkFile;
import com.lucerna.exchange.replay.FatalEntry;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.RejectedBatch;
import com.lucerna.exchange.storage.OfflineLogEditor;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * {@code lucerna reject-input}. A result is released only once a majority has computed it. So a majority that is stopped, after
 * no gateway has released the entry, may replace it (journal/fatal-inputs.md).
 */
@Command(
        name = "reject-input",
        description =
                "Finds the batch on which the engine throws or loops, signs for this host's operators that its requests expire, and changes their logs once a majority has signed.")
public final class RejectInputCommand implements Subcommand, Runnable {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--generation",
            paramLabel = "G",
            description = "The active cluster. Needed only during an upgrade.")
    private @Nullable Integer requestedGeneration;

    @Option(
            names = "--accept-loss",
            description = "Signs although a gateway does not answer, and so may have released a result of the batch.")
    private boolean isLossAccepted;

    @Override
    public void run() {
        var cluster = new LocalCluster(deploymentOption.loadDeployment(), true);
        int generation = selectGeneration(cluster);
        List<Node> operators = Node.listOperators(cluster.getDeployment(), generation).stream()
                .filter(cluster.listLocalNodes()::contains)
                .filter(node -> OfflineLogReader.hasLog(openLogVolume(cluster, node)))
                .toList();
        if (operators.isEmpty()) {
            throw new UserInputException("this host has no log of an operator of generation=" + generation);
        }
        // Only the entry on which this build fails can change, so a certificate of a batch that was executed after all
        // is inert.
        InputRejection rejection = findRejection(cluster, operators);
        var signatures = new RejectionSignatures(cluster.getDeployment());
        if (!signatures.isCertified(rejection)) {
            signRejection(cluster, operators, rejection, signatures);
            if (!signatures.isCertified(rejection)) {
                throw new UserInputException("A majority has not signed yet. Copy the other operators' files into "
                        + signatures.getDirectory() + ", and repeat this command.");
            }
        }
        editEntries(cluster, operators, rejection, (operator, entry) -> {
            OfflineLogEditor.replacePayload(
                    openLogVolume(cluster, operator), rejection.logIndex(), RejectedBatch.expireRequests(entry));
            System.out.println(operator.getName() + " has rejected the requests of position=" + rejection.position());
        });
        System.out.println("Start the operators.");
    }

    private int selectGeneration(LocalCluster cluster) {
        List<Integer> generations = cluster.listGenerations();
        if (requestedGeneration == null && generations.size() > 1) {
            throw new UserInputException("pass the active one of generations=" + generations + " as --generation");
        }
        return requestedGeneration == null ? generations.getFirst() : requestedGeneration;
    }

    private InputRejection findRejection(LocalCluster cluster, List<Node> operators) {
        Deployment deployment = cluster.getDeployment();
        FatalEntry fatal = operators.stream()
                .flatMap(node -> FatalEntry.findFatalEntry(deployment, node.getName()).stream())
                .findFirst()
                .orElseThrow(() -> new UserInputException(
                        "this build executes every entry of this host's logs, so nothing is rejected"));
        LogEntry entry = fatal.entry();
        System.out.println("position=" + entry.getPosition() + " fails: " + fatal.failure());
        fatal.describeInputs().forEach(line -> System.out.println("  " + line));
        if (Arrays.equals(RejectedBatch.expireRequests(entry), entry.copyBytes())) {
            throw new UserInputException("position=" + entry.getPosition()
                    + " has no request left to reject, so only a corrected build can execute it");
        }
        return new InputRejection(
                deployment.exchange().exchangeId(),
                ExchangeHistory.loadHistory(deployment).historyId(),
                fatal.address().generation(),
                fatal.address().term(),
                fatal.address().index(),
                entry.getPosition(),
                Digest.computeSha256(entry.copyBytes()));
    }

    private void signRejection(
            LocalCluster cluster, List<Node> operators, InputRejection rejection, RejectionSignatures signatures) {
        // The first check keeps an exchange running that has passed the entry, and only the second one is final.
        checkGateways(cluster, rejection);
        editEntries(cluster, operators, rejection, (operator, _) -> {
            checkGateways(cluster, rejection);
            signatures.signRejection(rejection, operator);
            System.out.println(operator.getName() + " has signed the rejection of position=" + rejection.position());
        });
    }

    private void checkGateways(LocalCluster cluster, InputRejection rejection) {
        List<Node> gateways = Node.listGateways(cluster.getDeployment());
        Map<Node, JsonNode> statuses = cluster.getStatusClient().readStatuses(gateways, StatusClient.COMMAND_TIMEOUT);
        for (Node gateway : gateways) {
            JsonNode released =
                    statuses.containsKey(gateway) ? statuses.get(gateway).get("released") : null;
            if (released == null && !isLossAccepted) {
                throw new UserInputException(
                        gateway.getName()
                                + " does not report which results it has released; start it with this release, or repeat with --accept-loss");
            }
            int generation = released == null ? 0 : released.path("generation").asInt();
            if (released != null
                    && (generation > rejection.generation()
                            || (generation == rejection.generation()
                                    && released.path("logIndex").asLong() >= rejection.logIndex()))) {
                throw createReleasedError(gateway, rejection);
            }
        }
    }

    /** Stops each operator whose log holds the entry, and runs {@code action} under that log's lock, unless one has passed the entry. */
    private static void editEntries(
            LocalCluster cluster, List<Node> operators, InputRejection rejection, BiConsumer<Node, LogEntry> action) {
        List<Node> holders = operators.stream()
                .filter(operator ->
                        readEntry(openLogVolume(cluster, operator), rejection).isPresent())
                .toList();
        holders.forEach(operator -> checkOutputMark(cluster, operator, rejection));
        for (Node operator : holders) {
            cluster.stopNodes(List.of(operator));
            Volume volume = openLogVolume(cluster, operator);
            Runnable releaseLock = volume.acquireLock();
            try {
                checkOutputMark(cluster, operator, rejection);
                readEntry(volume, rejection).ifPresent(entry -> action.accept(operator, entry));
            } finally {
                releaseLock.run();
            }
        }
    }

    private static void checkOutputMark(LocalCluster cluster, Node operator, InputRejection rejection) {
        try (var file = new OutputMarkFile(
                new DirectVolume(cluster.getDeployment().getSnapshotDirectory(operator.getName())),
                SystemNanoClock.INSTANCE)) {
            if (file.getMark().position() >= rejection.position()) {
                throw createReleasedError(operator, rejection);
            }
        }
    }

    private static Optional<LogEntry> readEntry(Volume volume, InputRejection rejection) {
        try (var log = OfflineLogReader.openSuffix(volume, rejection.logIndex())) {
            long index = rejection.logIndex();
            if (index <= log.getBaseIndex() || log.findTerm(index) != rejection.term() || !log.tryRead(index)) {
                return Optional.empty();
            }
            byte[] bytes = new byte[log.getLength()];
            log.getBuffer().getBytes(log.getOffset(), bytes);
            return Optional.of(bytes)
                    .filter(_ -> Digest.computeSha256(bytes).equals(rejection.entryHash()))
                    .map(LogEntry::fromBytes);
        }
    }

    private static Volume openLogVolume(LocalCluster cluster, Node operator) {
        return new DirectVolume(cluster.getDeployment().getDataDirectory(operator.getName()));
    }

    private static UserInputException createReleasedError(Node server, InputRejection rejection) {
        return new UserInputException(server.getName() + " has released results at or after position="
                + rejection.position() + ", so that batch cannot be rejected; run a build that executes it");
    }
}
