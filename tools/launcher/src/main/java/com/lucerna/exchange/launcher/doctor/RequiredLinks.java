package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig.GatewayConfig;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The ports that each kind of server connects to, in the clusters that are active or may become so. */
record RequiredLinks(Deployment deployment, List<ClusterDescription> clusters) {
    /** One port of {@code node}; {@code portName} is its key in the configuration. */
    record Endpoint(Node node, String portName, String host, int port, int statusPort) {}

    /** Finds the clusters in this host's files and, if the registry answers, in its announcements. */
    static RequiredLinks findLinks(LocalCluster cluster) {
        Deployment deployment = cluster.getDeployment();
        NavigableMap<Integer, ClusterDescription> clusters = new TreeMap<>();
        cluster.listGenerations()
                .forEach(generation -> clusters.put(
                        generation, DeploymentIdentities.describeCluster(deployment.loadCluster(generation))));
        try (HttpRegistry registry = HttpRegistry.createClient(deployment).acceptUnconfirmedReads()) {
            ClusterHistory history = registry.getClusters();
            Stream.concat(
                            Stream.of(history.getConfirmedCluster()),
                            history
                                    .findPending()
                                    .map(record -> record.announcement().cluster())
                                    .stream())
                    .forEach(registered -> clusters.putIfAbsent(registered.generation(), registered));
            clusters.headMap(history.getConfirmedCluster().generation()).clear();
        } catch (RegistryException _) {
            // The check of the link to the registry reports this.
        }
        return new RequiredLinks(deployment, List.copyOf(clusters.values()));
    }

    Stream<Endpoint> listServerLinks(Node node) {
        Stream<Endpoint> endpoints = switch (node.kind()) {
            case REGISTRY ->
                listRegistryPorts("peer_port", RegistryReplicas.Replica::peerPort)
                        .filter(endpoint -> !endpoint.node().equals(node));
            case OPERATOR ->
                listLogPorts()
                        .filter(endpoint -> endpoint.node().generation() == node.generation()
                                || endpoint.node().generation()
                                        == deployment
                                                .loadCluster(node.generation())
                                                .sourceGeneration());
            case ARCHIVE -> Stream.concat(listLogPorts(), listArchivePorts());
            case GATEWAY ->
                Stream.of(
                                listOperatorPorts("order_port", ClusterMember::orderPort),
                                listOperatorPorts("feed_port", ClusterMember::feedPort),
                                listArchivePorts())
                        .flatMap(stream -> stream);
        };
        return Stream.concat(listRegistryPorts("port", RegistryReplicas.Replica::port), endpoints);
    }

    Stream<Endpoint> listAdministratorLinks() {
        Stream<Endpoint> gatewayPorts = Node.listGateways(deployment).stream().flatMap(node -> {
            GatewayConfig gateway = deployment.exchange().getGateway(node.id());
            return Stream.of(
                    new Endpoint(node, "port", gateway.host(), gateway.port(), gateway.statusPort()),
                    new Endpoint(node, "web_port", gateway.host(), gateway.webPort(), gateway.statusPort()));
        });
        return Stream.of(
                        listRegistryPorts("port", RegistryReplicas.Replica::port),
                        gatewayPorts,
                        listOperatorPorts("order_port", ClusterMember::orderPort))
                .flatMap(stream -> stream);
    }

    private Stream<Endpoint> listRegistryPorts(String portName, ToIntFunction<RegistryReplicas.Replica> port) {
        List<RegistryReplicas.Replica> replicas = RegistryReplicas.listReplicas(deployment);
        return Node.listRegistryServers(deployment).stream().map(node -> {
            RegistryReplicas.Replica replica = replicas.get(node.id());
            return new Endpoint(node, portName, replica.host(), port.applyAsInt(replica), replica.statusPort());
        });
    }

    private Stream<Endpoint> listArchivePorts() {
        return Node.listArchives(deployment).stream().map(node -> {
            ArchiveConfig archive = deployment.loadArchive(node.id());
            return new Endpoint(node, "port", archive.host(), archive.port(), archive.statusPort());
        });
    }

    private Stream<Endpoint> listLogPorts() {
        return Stream.concat(
                listOperatorPorts("peer_port", ClusterMember::peerPort),
                listOperatorPorts("snapshot_port", ClusterMember::snapshotPort));
    }

    private Stream<Endpoint> listOperatorPorts(String portName, ToIntFunction<ClusterMember> port) {
        return clusters.stream()
                .flatMap(cluster -> cluster.members().stream()
                        .map(member -> new Endpoint(
                                Node.ofOperator(cluster.generation(), member.id()),
                                portName,
                                member.host(),
                                port.applyAsInt(member),
                                member.statusPort())));
    }
}
