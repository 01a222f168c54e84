package com.lucerna.exchange.config;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The contents of {@code registry-replicas.toml}. Without that file, the registry has one replica. */
public record RegistryReplicas(int formatVersion, List<Replica> replicas) {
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

    public RegistryReplicas {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkRange("number of replicas", replicas.size(), REPLICATED_COUNT, REPLICATED_COUNT);
        replicas = List.copyOf(replicas);
    }

    public static Path getFile(Deployment deployment) {
        return deployment.directory().resolve("registry-replicas.toml");
    }

    public static String getNodeName(int replicaId) {
        return replicaId == 0 ? Deployment.REGISTRY_NAME : Deployment.REGISTRY_NAME + "-" + replicaId;
    }

    /** Returns the replicas by id. A single one has the address in {@code lucerna.toml}, and no peer port of its own. */
    public static List<Replica> listReplicas(Deployment deployment) {
        ExchangeConfig.RegistryConfig first = deployment.exchange().registry();
        Path file = getFile(deployment);
        if (Files.notExists(file)) {
            return List.of(new Replica(first.host(), first.port(), first.statusPort(), first.port()));
        }
        return TomlFiles.read(file, RegistryReplicas.class).replicas();
    }
}
