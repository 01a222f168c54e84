package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ManifestDraft;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.ScrapeTargets;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.provision.PendingChanges.Action;
import com.lucerna.exchange.replication.state.ClusterState;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds, removes and moves servers of a running exchange (journal/deployment-manifest.md). A first version of the manifest suspends the
 * server. Once the {@link Confirmations} are complete, a second one ends that. A repeated call continues an interrupted one: see {@link PendingChanges}.
 */
public final class ServerChanges {
    private final LocalCluster cluster;
    private final Deployment deployment;
    private final Consumer<ManifestDraft> siteChange;
    private final Consumer<String> progress;
    private final Confirmations confirmations;
    private final LayoutCheck layoutCheck;
    private final PendingChanges pendingChanges;

    /**
     * Changes nothing yet.
     *
     * @param siteChange assigns the new hosts to sites
     * @param timeout the limit of each wait for other servers
     */
    public ServerChanges(
            LocalCluster cluster, Consumer<ManifestDraft> siteChange, Duration timeout, Consumer<String> progress) {
        this.cluster = cluster;
        this.siteChange = siteChange;
        this.progress = progress;
        deployment = cluster.getDeployment();
        confirmations = new Confirmations(cluster, timeout, progress);
        layoutCheck = new LayoutCheck(cluster);
        pendingChanges = new PendingChanges(cluster);
    }

    /** Adds a gateway on each of {@code hosts}, starts those whose keys are in this directory, and returns them all.
     * A null {@code shardCount} means that of the interrupted addition, or else of the first gateway. */
    public List<Node> addGateways(List<String> hosts, @Nullable Integer shardCount, Provisioner provisioner) {
        return ProvisioningLock.callWithLock(deployment, () -> {
            List<Node> gateways = pendingChanges.findAddition(Action.ADD_GATEWAY, hosts);
            boolean isCreated = !gateways.isEmpty();
            int firstId = deployment.loadManifest().gateways().size();
            Map<Node, String> hostsByNode = new LinkedHashMap<>();
            for (int index = 0; index < hosts.size(); index++) {
                hostsByNode.put(isCreated ? gateways.get(index) : Node.ofGateway(firstId + index), hosts.get(index));
            }
            if (isCreated) {
                checkEqualOptions(gateways, shardCount);
            } else {
                checkSiteLoss(hostsByNode);
            }
            confirmations.checkRunning(confirmations.listConfirmers(hostsByNode.keySet()));
            pendingChanges.recordStart(Action.ADD_GATEWAY, hostsByNode);
            if (!isCreated) {
                deployment.updateManifest(siteChange);
                int count = Objects.requireNonNullElse(
                        shardCount, deployment.exchange().getGateway(0).shardCount());
                gateways = DeploymentBuilder.addGateways(deployment, hosts, count, provisioner);
            }
            DeploymentBuilder.finishNodes(deployment, gateways);
            confirmAndResume(gateways);
            return gateways;
        });
    }

    /** Other servers may already have applied the manifest of the interrupted addition. */
    private void checkEqualOptions(List<Node> gateways, @Nullable Integer shardCount) {
        DeploymentManifest manifest = deployment.loadManifest();
        for (Node gateway : gateways) {
            int recordedCount = manifest.gateways().get(gateway.id()).shardCount();
            if (shardCount != null && shardCount != recordedCount) {
                throw new UserInputException("the interrupted command has given node=" + gateway.getName()
                        + " shard_count=" + recordedCount + "; repeat it without --shards, or remove that gateway");
            }
        }
        var draft = new ManifestDraft(manifest);
        siteChange.accept(draft);
        if (!manifest.getSiteLayout().hosts().containsAll(draft.sites.hosts())
                || !manifest.preferredSite().equals(draft.preferredSite)) {
            throw new UserInputException(
                    "--site or --preferred-site differs from the interrupted command; repeat it without them, and then run 'lucerna cluster set-sites'");
        }
    }

    /** Drains those of {@code gateways} that run on this machine, revokes their certificates, and removes them from the witnesses. */
    public void removeGateways(List<Node> gateways) {
        ProvisioningLock.runWithLock(deployment, () -> {
            if (!pendingChanges.isStarted(Action.REMOVE_GATEWAY, gateways)
                    || !Collections.disjoint(gateways, Node.listGateways(deployment))) {
                excludeGateways(gateways);
            }
            deployment.updateManifest(draft -> gateways.forEach(node -> {
                if (draft.suspendedNodes.remove(node.getName())) {
                    draft.removedGatewayIds.add(node.id());
                }
            }));
            Bundle.deleteBundles(deployment, gateways);
            publishFiles("Install the bundles once more on every host");
            pendingChanges.recordEnd(gateways);
        });
    }

    private void excludeGateways(List<Node> gateways) {
        checkRemovable(gateways);
        confirmations.checkRunning(confirmations.listConfirmers(gateways));
        pendingChanges.recordRemovalStart(Action.REMOVE_GATEWAY, gateways);
        cluster.stopNodes(gateways);
        deployment.updateManifest(draft -> gateways.forEach(node -> draft.suspendedNodes.add(node.getName())));
        gateways.forEach(node -> NodeFiles.revokeCertificate(deployment, node.getName()));
        publishAndWait(gateways);
        confirmations.waitUntilRemovable(gateways);
    }

    private void checkRemovable(List<Node> gateways) {
        checkListed(gateways, Node.listGateways(deployment), "gateway");
        int generation = cluster.listGenerations().getFirst();
        if (!ClusterState.logsWitnessSet(deployment.loadCluster(generation).rulesVersion())
                && cluster
                        .getStatusClient()
                        .readStatuses(Node.listOperators(deployment, generation), StatusClient.COMMAND_TIMEOUT)
                        .values()
                        .stream()
                        .noneMatch(status -> ClusterState.logsWitnessSet(
                                status.path("execution").path("rulesVersion").asInt(0)))) {
            throw new UserInputException("no operator of generation=" + generation
                    + " reports rules that can remove a gateway; run 'lucerna upgrade raise-rules' first");
        }
        layoutCheck.checkGatewayRemoval(gateways);
    }

    /** Gives each server its host and a new TLS key. It stops and starts those whose keys are in this directory. */
    public void moveNodes(Map<Node, String> hostsByNode, Provisioner provisioner) {
        ProvisioningLock.runWithLock(deployment, () -> {
            List<Node> nodes = List.copyOf(hostsByNode.keySet());
            checkListed(nodes, cluster.listNodes(), "server");
            var moves = new NodeMoves(cluster, hostsByNode, provisioner);
            moves.checkMoves();
            checkSiteLoss(hostsByNode);
            confirmations.checkRunning(confirmations.listConfirmers(nodes));
            layoutCheck.checkStop(nodes);
            pendingChanges.recordStart(Action.MOVE_NODE, hostsByNode);
            cluster.stopNodes(nodes);
            moves.recordMoves(siteChange);
            confirmAndResume(nodes);
        });
    }

    private static void checkListed(List<Node> nodes, List<Node> knownNodes, String role) {
        nodes.stream().filter(node -> !knownNodes.contains(node)).findFirst().ifPresent(node -> {
            throw new UserInputException("the deployment has no " + role + " with name=" + node.getName());
        });
    }

    private void checkSiteLoss(Map<Node, String> newHostsByNode) {
        var draft = new ManifestDraft(deployment.loadManifest());
        siteChange.accept(draft);
        layoutCheck.checkSiteLoss(draft.sites, newHostsByNode, List.of());
    }

    private void publishAndWait(List<Node> changedNodes) {
        publishFiles("Install the bundles on every host");
        confirmations.waitForManifest(confirmations.listConfirmers(changedNodes));
    }

    private void confirmAndResume(List<Node> nodes) {
        publishAndWait(nodes);
        deployment.updateManifest(draft -> nodes.forEach(node -> draft.suspendedNodes.remove(node.getName())));
        publishFiles(
                "Install the bundles of " + nodes.stream().map(Node::getName).collect(Collectors.joining(", "))
                        + " once more, and start those servers; then install the others' too");
        List<Node> localNodes =
                cluster.listLocalNodes().stream().filter(nodes::contains).toList();
        localNodes.forEach(cluster::startNode);
        cluster.waitUntilReady(localNodes);
        pendingChanges.recordEnd(nodes);
    }

    private void publishFiles(String instruction) {
        ScrapeTargets.writeFile(deployment);
        if (!cluster.listLocalNodes().equals(cluster.listNodes())) {
            progress.accept(instruction + ". They are in " + Bundle.writeBundles(deployment));
        }
    }
}
