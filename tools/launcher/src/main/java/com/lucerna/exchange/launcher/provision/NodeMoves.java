package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ManifestDraft;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.NodeCertificates;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Checks and records the new hosts of existing servers. */
record NodeMoves(LocalCluster cluster, Map<Node, String> hostsByNode, Provisioner provisioner) {
    /** Throws unless every server can move. It writes nothing. */
    void checkMoves() {
        Deployment deployment = cluster.getDeployment();
        DeploymentManifest manifest = deployment.loadManifest();
        hostsByNode.forEach((node, host) -> {
            provisioner.checkNode(node, host, deployment.exchange().registry().host());
            if (!isRecorded(node) || NodeCertificates.isRevoked(deployment, node.getName())) {
                provisioner.checkNewKey(deployment, node, hasReplacedKey(node));
            }
            List<Integer> ports = PortAllocator.listPorts(deployment, node);
            Stream<String> presentOwners = cluster.listNodes().stream()
                    .filter(other -> (host.equals(getHost(other)) || host.equals(hostsByNode.get(other)))
                            && !Collections.disjoint(ports, PortAllocator.listPorts(deployment, other)))
                    .map(Node::getName);
            Stream<String> earlierOwners = manifest.moves().stream()
                    .filter(move -> move.fromHost().equals(host) && !Collections.disjoint(ports, move.ports()))
                    .map(DeploymentManifest.Move::node);
            Stream.concat(presentOwners, earlierOwners)
                    .filter(name -> !name.equals(node.getName()))
                    .findFirst()
                    .ifPresent(name -> {
                        throw new UserInputException(
                                "node=" + node.getName() + " keeps ports=" + ports + ", which on host=" + host
                                        + " belong or belonged to " + name + "; choose another host");
                    });
        });
    }

    /** Suspends the servers, changes their hosts and revokes their certificates in one version of the manifest, and certifies new keys. */
    void recordMoves(Consumer<ManifestDraft> siteChange) {
        Deployment deployment = cluster.getDeployment();
        deployment.updateManifest(siteChange.andThen(draft ->
                hostsByNode.keySet().stream().filter(node -> !isRecorded(node)).forEach(node -> addMove(draft, node))));
        hostsByNode.forEach((node, host) -> provisioner.replaceKey(deployment, node, host));
    }

    /** Returns whether an earlier run of the command has put this move into the manifest. */
    private boolean isRecorded(Node node) {
        Deployment deployment = cluster.getDeployment();
        return getHost(node).equals(hostsByNode.get(node))
                && (hasReplacedKey(node)
                        || (isSuspended(node) && NodeCertificates.isRevoked(deployment, node.getName())));
    }

    /** Returns whether the certified key is that of a pending change, which no old host has. It may serve another address too. */
    private boolean hasReplacedKey(Node node) {
        Deployment deployment = cluster.getDeployment();
        return new PendingChanges(cluster)
                .findOldSerialNumber(node)
                .filter(serialNumber ->
                        !serialNumber.equals(NodeCertificates.readSerialNumber(deployment, node.getName())))
                .isPresent();
    }

    private boolean isSuspended(Node node) {
        return cluster.getDeployment().loadManifest().suspendedNodes().contains(node.getName());
    }

    private String getHost(Node node) {
        return node.getStatusAddress(cluster.getDeployment()).getHostString();
    }

    private void addMove(ManifestDraft draft, Node node) {
        Deployment deployment = cluster.getDeployment();
        String host = Objects.requireNonNull(hostsByNode.get(node));
        draft.suspendedNodes.add(node.getName());
        draft.revokedCertificates.add(NodeCertificates.readSerialNumber(deployment, node.getName()));
        if (!host.equals(getHost(node))) {
            draft.moves.add(new DeploymentManifest.Move(
                    node.getName(), getHost(node), host, PortAllocator.listPorts(deployment, node)));
        }
        switch (node.kind()) {
            case OPERATOR -> {}
            case GATEWAY -> {
                ExchangeConfig.GatewayConfig old = draft.gateways.get(node.id());
                draft.gateways.set(
                        node.id(),
                        new ExchangeConfig.GatewayConfig(
                                host, old.port(), old.webPort(), old.statusPort(), old.shardCount()));
            }
            case REGISTRY -> {
                RegistryReplicas.Replica old = draft.registryReplicas.get(node.id());
                draft.registryReplicas.set(
                        node.id(), new RegistryReplicas.Replica(host, old.port(), old.statusPort(), old.peerPort()));
            }
            case ARCHIVE ->
                draft.archives.replaceAll(old -> old.id() == node.id()
                        ? new DeploymentManifest.Archive(old.id(), host, old.port(), old.statusPort())
                        : old);
        }
    }
}
