package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import com.lucerna.exchange.launcher.StatusClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The servers whose change has begun and not ended, in {@code pending-changes.toml}. A command records them before its first write, and
 * removes them after its last, so its repetition continues. Callers that write hold the {@link ProvisioningLock}.
 */
public record PendingChanges(LocalCluster cluster) {
    /** The subcommands of {@code lucerna cluster} that take several steps. */
    public enum Action {
        ADD_GATEWAY,
        REMOVE_GATEWAY,
        MOVE_NODE,
        ADD_ARCHIVE,
        REMOVE_ARCHIVE
    }

    /**
     * The change of one server.
     *
     * @param host its host after the change, or empty for a removal
     * @param oldSerialNumber that of its certificate before the first attempt, or empty
     */
    public record Entry(String node, Action action, String host, String oldSerialNumber) {
        Node parseNode() {
            return Node.parseName(node);
        }
    }

    /** The contents of the file. */
    public record Contents(List<Entry> entries) {}

    /** Returns the servers that an interrupted {@code action} has added on exactly {@code hosts}, or none. */
    public List<Node> findAddition(Action action, List<String> hosts) {
        List<Entry> entries =
                listEntries().stream().filter(entry -> entry.action() == action).toList();
        return entries.stream().map(Entry::host).toList().equals(hosts)
                ? entries.stream().map(Entry::parseNode).toList()
                : List.of();
    }

    /** Returns whether {@code action} has begun for each of {@code nodes}. */
    public boolean isStarted(Action action, Collection<Node> nodes) {
        return nodes.stream()
                .allMatch(node -> findEntry(node)
                        .filter(entry -> entry.action() == action)
                        .isPresent());
    }

    /** Returns the serial number that {@code node} had before its pending move, which is empty after a pending addition. */
    Optional<String> findOldSerialNumber(Node node) {
        return findEntry(node).filter(entry -> !entry.host().isEmpty()).map(Entry::oldSerialNumber);
    }

    private Optional<Entry> findEntry(Node node) {
        return listEntries().stream()
                .filter(entry -> entry.parseNode().equals(node))
                .findFirst();
    }

    /**
     * Throws if another change is pending, unless one of {@code changedNodes} is part of it or is not ready. The pending change
     * may need the correction or the replacement of such a server.
     */
    public void checkNoConflict(List<Node> changedNodes) {
        List<Entry> entries = listEntries();
        if (!entries.isEmpty()
                && entries.stream().map(Entry::parseNode).noneMatch(changedNodes::contains)
                && cluster.listReadyNodes(changedNodes, StatusClient.COMMAND_TIMEOUT)
                        .containsAll(changedNodes)) {
            throw new UserInputException("nothing was changed, because an earlier change has not ended; first repeat "
                    + String.join(" and ", listCommands()) + ", with its other options and the release that began it");
        }
    }

    /** Records the start of a change, which replaces an earlier one of the same servers. See {@link #checkNoConflict}. */
    public void recordStart(Action action, Map<Node, String> hostsByNode) {
        checkNoConflict(
                cluster.listNodes().stream().filter(hostsByNode::containsKey).toList());
        List<Entry> entries = new ArrayList<>(listOtherEntries(hostsByNode.keySet()));
        hostsByNode.forEach((node, host) -> entries.add(new Entry(
                node.getName(),
                action,
                host,
                action != Action.MOVE_NODE
                        ? ""
                        : findOldSerialNumber(node)
                                .orElseGet(() ->
                                        NodeCertificates.readSerialNumber(cluster.getDeployment(), node.getName())))));
        writeEntries(entries);
    }

    public void recordRemovalStart(Action action, List<Node> nodes) {
        recordStart(action, nodes.stream().collect(Collectors.toMap(node -> node, _ -> "")));
    }

    public void recordEnd(Collection<Node> nodes) {
        writeEntries(listOtherEntries(nodes));
    }

    /** Returns the command lines that finish the pending changes, in quotes. */
    public List<String> listCommands() {
        List<Entry> entries = listEntries();
        return entries.stream()
                .map(Entry::action)
                .distinct()
                .map(action -> "'lucerna cluster "
                        + formatArguments(
                                action,
                                entries.stream()
                                        .filter(entry -> entry.action() == action)
                                        .toList())
                        + "'")
                .toList();
    }

    private static String formatArguments(Action action, List<Entry> entries) {
        String hosts = entries.stream().map(Entry::host).collect(Collectors.joining(","));
        String names = entries.stream()
                .map(entry -> entry.node() + (entry.host().isEmpty() ? "" : "=" + entry.host()))
                .collect(Collectors.joining(" "));
        return switch (action) {
            case ADD_GATEWAY -> "add-gateway --host " + hosts;
            case ADD_ARCHIVE -> "add-archive --host " + hosts;
            case REMOVE_GATEWAY -> "remove-gateway " + names;
            case REMOVE_ARCHIVE -> "remove-archive " + names;
            case MOVE_NODE -> "move-node " + names;
        };
    }

    private List<Entry> listOtherEntries(Collection<Node> nodes) {
        return listEntries().stream()
                .filter(entry -> !nodes.contains(entry.parseNode()))
                .toList();
    }

    /** An addition that has not reached the manifest has changed nothing, and a retired operator needs no move. */
    private List<Entry> listEntries() {
        List<Node> nodes = cluster.listNodes();
        List<Entry> entries = new ArrayList<>(
                Files.exists(getFile())
                        ? TomlFiles.read(getFile(), Contents.class).entries()
                        : List.of());
        entries.removeIf(entry -> !entry.host().isEmpty() && !nodes.contains(entry.parseNode()));
        List<String> suspendedNames = cluster.getDeployment().loadManifest().suspendedNodes();
        for (Node node : nodes) {
            if (suspendedNames.contains(node.getName())
                    && entries.stream().map(Entry::parseNode).noneMatch(node::equals)) {
                entries.add(inferEntry(node));
            }
        }
        return entries;
    }

    /** A command of release 9953d830, or a directory that was rebuilt from a host's files, leaves only the suspension. */
    private Entry inferEntry(Node node) {
        Deployment deployment = cluster.getDeployment();
        String name = node.getName();
        String host = node.getStatusAddress(deployment).getHostString();
        boolean isRevoked = NodeCertificates.isRevoked(deployment, name);
        if (node.kind() != Node.Kind.GATEWAY
                || (!isRevoked && deployment.loadManifest().findMovedHost(name).isPresent())) {
            return new Entry(
                    name, Action.MOVE_NODE, host, isRevoked ? NodeCertificates.readSerialNumber(deployment, name) : "");
        }
        return isRevoked
                ? new Entry(name, Action.REMOVE_GATEWAY, "", "")
                : new Entry(name, Action.ADD_GATEWAY, host, "");
    }

    private void writeEntries(List<Entry> entries) {
        if (entries.isEmpty()) {
            DurableFiles.deleteFile(getFile());
        } else {
            TomlFiles.write(getFile(), new Contents(entries));
        }
    }

    private Path getFile() {
        return cluster.getDeployment().directory().resolve("pending-changes.toml");
    }
}
