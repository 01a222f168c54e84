package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Routes the links between sites, or without sites those between the operators of each cluster, through relays in this process, which delay them or cut them
 * off. It applies to operators started after it, and adds a hop, so use it only when a test needs such faults.
 */
public final class NetworkFaults implements AutoCloseable {
    private final Set<Node> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Map<Node, String> redirects = new HashMap<>();
    private final List<TcpRelay> relays = new ArrayList<>();
    private final LocalCluster cluster;
    private final Deployment deployment;
    private final Duration oneWayDelay;

    public NetworkFaults(LocalCluster cluster, Duration roundTrip) {
        this.cluster = cluster;
        this.deployment = cluster.getDeployment();
        this.oneWayDelay = roundTrip.dividedBy(2);
        cluster.addJvmOptions(this::listJvmOptions);
    }

    /** Stops or resumes all traffic between an operator and its peers. Gateways still reach it. With sites, it applies to the other sites. */
    public void setIsolated(Node operator, boolean isIsolated) {
        if (isIsolated) {
            isolatedNodes.add(operator);
        } else {
            isolatedNodes.remove(operator);
        }
    }

    /** Returns the servers in the site of {@code node}; in a deployment without sites, all. */
    public static List<Node> listSiteNodes(LocalCluster cluster, Node node) {
        SiteLayout layout = cluster.getDeployment().loadManifest().getSiteLayout();
        Function<Node, Optional<String>> findSite = server ->
                layout.findSite(server.getStatusAddress(cluster.getDeployment()).getHostString());
        return cluster.listNodes().stream()
                .filter(other -> findSite.apply(other).equals(findSite.apply(node)))
                .toList();
    }

    private synchronized List<String> listJvmOptions(Node node) {
        String portPairs = redirects.computeIfAbsent(node, this::startRelays);
        return portPairs.isEmpty() ? List.of() : List.of("-D" + PortRedirects.PROPERTY + "=" + portPairs);
    }

    private List<Node> listTargets(Node source) {
        if (!deployment.loadManifest().getSiteLayout().hosts().isEmpty()) {
            List<Node> siteNodes = listSiteNodes(cluster, source);
            return cluster.listNodes().stream()
                    .filter(node -> !siteNodes.contains(node))
                    .toList();
        }
        return source.kind() == Node.Kind.OPERATOR
                ? Node.listOperators(deployment, source.generation()).stream()
                        .filter(node -> !node.equals(source))
                        .toList()
                : List.of();
    }

    private List<Integer> listPorts(Node source, Node target) {
        return switch (target.kind()) {
            case OPERATOR -> {
                OperatorConfig config =
                        deployment.loadCluster(target.generation()).getOperator(target.id());
                yield source.kind() == Node.Kind.GATEWAY
                        ? List.of(config.orderPort(), config.feedPort())
                        : List.of(config.peerPort(), config.snapshotPort());
            }
            case GATEWAY ->
                List.of(deployment.exchange().getGateway(target.id()).port());
            case ARCHIVE -> List.of(deployment.loadArchive(target.id()).port());
            case REGISTRY -> {
                RegistryReplicas.Replica replica =
                        RegistryReplicas.listReplicas(deployment).get(target.id());
                yield List.of(replica.port(), replica.peerPort());
            }
        };
    }

    private String startRelays(Node source) {
        List<String> portPairs = new ArrayList<>();
        for (Node target : listTargets(source)) {
            for (int port : listPorts(source, target)) {
                var relay = new TcpRelay(
                        new InetSocketAddress(
                                target.getStatusAddress(deployment).getHostString(), port),
                        oneWayDelay,
                        () -> isolatedNodes.contains(source) || isolatedNodes.contains(target));
                relays.add(relay);
                portPairs.add(port + "=" + relay.getPort());
            }
        }
        return String.join(",", portPairs);
    }

    @Override
    public synchronized void close() {
        isolatedNodes.clear();
        relays.forEach(TcpRelay::close);
    }
}
