package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Routes the links between the operators of each cluster through relays in this process, which delay them or cut them
 * off. It applies to operators started after it, and adds a hop, so use it only when a test needs such faults.
 */
public final class NetworkFaults implements AutoCloseable {
    private final Set<Node> isolatedNodes = ConcurrentHashMap.newKeySet();
    private final Map<Node, String> redirects = new HashMap<>();
    private final List<TcpRelay> relays = new ArrayList<>();
    private final Deployment deployment;
    private final Duration oneWayDelay;

    public NetworkFaults(LocalCluster cluster, Duration roundTrip) {
        this.deployment = cluster.getDeployment();
        this.oneWayDelay = roundTrip.dividedBy(2);
        cluster.addJvmOptions(this::listJvmOptions);
    }

    /** Stops or resumes all traffic between an operator and its peers. Gateways still reach it. */
    public void setIsolated(Node operator, boolean isIsolated) {
        if (isIsolated) {
            isolatedNodes.add(operator);
        } else {
            isolatedNodes.remove(operator);
        }
    }

    private synchronized List<String> listJvmOptions(Node node) {
        return node.kind() == Node.Kind.OPERATOR
                ? List.of("-D" + PortRedirects.PROPERTY + "=" + redirects.computeIfAbsent(node, this::startRelays))
                : List.of();
    }

    private String startRelays(Node source) {
        List<String> portPairs = new ArrayList<>();
        for (Node target : Node.listOperators(deployment, source.generation())) {
            OperatorConfig config = deployment.loadCluster(target.generation()).getOperator(target.id());
            for (int port :
                    target.equals(source) ? List.<Integer>of() : List.of(config.peerPort(), config.snapshotPort())) {
                var relay = new TcpRelay(
                        new InetSocketAddress(config.host(), port),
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
