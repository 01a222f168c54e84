package com.lucerna.exchange.config;

import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The servers of the registry, which the {@link DeploymentManifest} lists. */
public final class RegistryReplicas {
    public static final int REPLICATED_COUNT = 3;

    /** One server. {@code port} serves HTTPS, and {@code peerPort} the Raft links of the other replicas. */
    public record Replica(String host, int port, int statusPort, int peerPort) {
        public Replica {
            ConfigChecks.checkHost(host);
            ConfigChecks.checkPort("port", port);
            ConfigChecks.checkPort("status_port", statusPort);
            ConfigChecks.checkPort("peer_port", peerPort);
        }

        public URI createUri() {
            return new ExchangeConfig.RegistryConfig(host, port, statusPort, false).createUri("https");
        }
    }

    private RegistryReplicas() {}

    public static String getNodeName(int replicaId) {
        return replicaId == 0 ? Deployment.REGISTRY_NAME : Deployment.REGISTRY_NAME + "-" + replicaId;
    }

    /** Returns the replicas by id. A single one has no peer port of its own. */
    public static List<Replica> listReplicas(Deployment deployment) {
        return deployment.loadManifest().registryReplicas();
    }

    /** Returns, by id, a supplier of each replica's present URL. It reads the manifest file. */
    public static List<Supplier<URI>> followUris(Deployment deployment) {
        var reloader = new ManifestReloader(deployment);
        return IntStream.range(0, reloader.getManifest().registryReplicas().size())
                .<Supplier<URI>>mapToObj(id -> () ->
                        reloader.reloadManifest().registryReplicas().get(id).createUri())
                .toList();
    }
}
