package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.operator.settings.GatewaySet;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads which version of the manifest the running servers have applied, and waits for them. */
record Confirmations(LocalCluster cluster, StatusClient statusClient, Duration timeout, Consumer<String> progress) {
    Confirmations(LocalCluster cluster, Duration timeout, Consumer<String> progress) {
        this(cluster, StatusClient.createAuthenticated(cluster.getDeployment()), timeout, progress);
    }

    /**
     * Returns the servers that must apply a change of {@code changedNodes} before it takes effect: all operators, the gateways if an
     * operator or a gateway changes, and the replicas if one of those does. One that lacked it could form a quorum with the old server, or recover without the new one.
     * A cluster that has handed off never serves again, so it confirms only changes of its own operators.
     */
    List<Node> listConfirmers(Collection<Node> changedNodes) {
        List<String> suspendedNames = cluster.getDeployment().loadManifest().suspendedNodes();
        List<Node.Kind> changedKinds = changedNodes.stream().map(Node::kind).toList();
        int activeGeneration = findActiveGeneration();
        return cluster.listNodes().stream()
                .filter(node -> !changedNodes.contains(node) && !suspendedNames.contains(node.getName()))
                .filter(node -> switch (node.kind()) {
                    case OPERATOR ->
                        node.generation() >= activeGeneration
                                || changedNodes.stream().anyMatch(changed -> changed.generation() == node.generation());
                    case GATEWAY ->
                        changedKinds.contains(Node.Kind.OPERATOR) || changedKinds.contains(Node.Kind.GATEWAY);
                    case REGISTRY -> changedKinds.contains(Node.Kind.REGISTRY);
                    case ARCHIVE -> false;
                })
                .toList();
    }

    /** Returns the latest generation that reports that it has taken over, or 0. */
    private int findActiveGeneration() {
        List<Node> successors = cluster.listOperators().stream()
                .filter(node -> node.generation() > cluster.listGenerations().getFirst())
                .toList();
        return statusClient.readStatuses(successors, StatusClient.COMMAND_TIMEOUT).entrySet().stream()
                .filter(entry -> entry.getValue().path("isActiveCluster").asBoolean(false))
                .mapToInt(entry -> entry.getKey().generation())
                .max()
                .orElse(0);
    }

    /** Throws unless each of {@code nodes} runs a release that follows the manifest. */
    void checkRunning(List<Node> nodes) {
        List<String> silentNames = listLaggingNames(nodes, 0);
        if (!silentNames.isEmpty()) {
            throw new UserInputException(
                    "nothing was changed, because these servers must confirm the change, but do not answer with their certificates: "
                            + String.join(", ", silentNames)
                            + ". Start them, finish the upgrade, such as with 'lucerna cluster restart-gateways', or include them in one 'lucerna cluster move-node'");
        }
    }

    void waitForManifest(List<Node> nodes) {
        long version = cluster.getDeployment().loadManifest().getVersion();
        waitUntilNoneIsListed("manifest version=" + version + " on ", () -> listLaggingNames(nodes, version));
    }

    /** Waits until the leader reports that no recovery needs {@code gateways}. */
    void waitUntilRemovable(List<Node> gateways) {
        waitUntilNoneIsListed("the exclusion from the witnesses of ", () -> {
            String metrics = cluster.findLeader()
                    .flatMap(leader -> statusClient
                            .requestMetrics(leader, StatusClient.COMMAND_TIMEOUT)
                            .join())
                    .orElse("");
            return gateways.stream()
                    .filter(gateway ->
                            parseGauge(metrics, GatewaySet.REMOVABLE_GAUGE + "{gateway=\"" + gateway.id() + "\"}") != 1)
                    .map(Node::getName)
                    .toList();
        });
    }

    private void waitUntilNoneIsListed(String subject, Supplier<List<String>> nameSupplier) {
        var lastNames = new AtomicReference<>(List.<String>of());
        Waits.pollUntil(timeout, () -> {
            List<String> names = nameSupplier.get();
            if (!names.equals(lastNames.getAndSet(names)) && !names.isEmpty()) {
                progress.accept("Waiting for " + subject + String.join(", ", names));
            }
            return names.isEmpty();
        });
        List<String> names = Objects.requireNonNull(lastNames.get());
        if (!names.isEmpty()) {
            throw new UserInputException("timeout=" + timeout.toSeconds() + " s has passed in the wait for " + subject
                    + String.join(", ", names) + "; the change stays pending until you repeat this command");
        }
    }

    private List<String> listLaggingNames(List<Node> nodes, long version) {
        List<CompletableFuture<Optional<String>>> replies = nodes.stream()
                .map(node -> statusClient.requestMetrics(node, StatusClient.COMMAND_TIMEOUT))
                .toList();
        return IntStream.range(0, nodes.size())
                .filter(index ->
                        parseGauge(replies.get(index).join().orElse(""), DeploymentManifest.VERSION_GAUGE) < version)
                .mapToObj(index -> nodes.get(index).getName())
                .toList();
    }

    /** Returns -1 if {@code metrics} lacks {@code series}. */
    private static long parseGauge(String metrics, String series) {
        return metrics.lines()
                .filter(line -> line.startsWith(series + " "))
                .map(line -> (long) Double.parseDouble(line.substring(series.length())))
                .findFirst()
                .orElse(-1L);
    }
}
