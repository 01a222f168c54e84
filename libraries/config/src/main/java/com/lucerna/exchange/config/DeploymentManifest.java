package com.lucerna.exchange.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of {@code manifest.toml}: all of a deployment that the administrator can change while it runs. The operators' keys and
 * first addresses are in the cluster files, because the operators approve those.
 *
 * @param versions one number for each change that has led to this manifest, the newest first
 * @param membershipVersion the number of changes that have suspended a server; every operator has confirmed all that are finished
 * @param preferredSite the site in which an operator should lead, or empty
 * @param removedGatewayIds indexes into {@code gateways}; an id is never used again
 * @param suspendedNodes the servers that may not start, because a change of theirs awaits other servers
 * @param revokedCertificates serial numbers in hexadecimal
 * @param moves every change of a server's host, the oldest first
 */
public record DeploymentManifest(
        int formatVersion,
        String exchangeId,
        List<Long> versions,
        long membershipVersion,
        String preferredSite,
        List<Integer> removedGatewayIds,
        List<String> suspendedNodes,
        List<String> revokedCertificates,
        List<SiteLayout.HostSite> sites,
        List<RegistryReplicas.Replica> registryReplicas,
        List<ExchangeConfig.GatewayConfig> gateways,
        List<Archive> archives,
        List<Move> moves) {
    /** The gauge by which a server confirms that it has applied a version. */
    public static final String VERSION_GAUGE = "lucerna_manifest_version";

    public static final String VERSION_HELP = "The version of manifest.toml that this server has applied";

    /** One archive. Gateways send history reads to {@code port}. */
    public record Archive(int id, String host, int port, int statusPort) {
        public static Archive fromConfig(int id, ArchiveConfig config) {
            return new Archive(id, config.host(), config.port(), config.statusPort());
        }

        public ArchiveConfig toConfig() {
            return new ArchiveConfig(Deployment.FORMAT_VERSION, host, port, statusPort);
        }
    }

    /** A server keeps its {@code ports} when it moves, and no other server ever gets them on {@code fromHost}. */
    public record Move(String node, String fromHost, String toHost, List<Integer> ports) {
        public Move {
            ConfigChecks.checkHost(toHost);
        }
    }

    public DeploymentManifest {
        ConfigChecks.checkFormatVersion(formatVersion);
        ConfigChecks.checkRange("number of gateway ids", gateways.size(), 1, ExchangeConfig.MAX_GATEWAY_COUNT);
        new SiteLayout(sites).checkPreferredSite(preferredSite);
    }

    /** Returns 0 for a deployment that has no manifest file yet. */
    @JsonIgnore
    public long getVersion() {
        return versions.isEmpty() ? 0 : versions.getFirst();
    }

    /** Returns whether this is {@code other} or a later version of it. A higher number alone can come from a restored backup. */
    public boolean isDerivedFrom(DeploymentManifest other) {
        return other.versions.isEmpty() || versions.contains(other.getVersion());
    }

    @JsonIgnore
    public SiteLayout getSiteLayout() {
        return new SiteLayout(sites);
    }

    public boolean isInPreferredSite(String host) {
        return getSiteLayout().findSite(host).equals(Optional.of(preferredSite));
    }

    /** Returns the ids of the gateways that are not removed, in ascending order. */
    public List<Integer> listGatewayIds() {
        return IntStream.range(0, gateways.size())
                .filter(id -> !removedGatewayIds.contains(id))
                .boxed()
                .toList();
    }

    /** Returns the host to which {@code nodeName} has last moved. */
    public Optional<String> findMovedHost(String nodeName) {
        return moves.reversed().stream()
                .filter(move -> move.node().equals(nodeName))
                .map(Move::toHost)
                .findFirst();
    }

    /** Returns the present host of the server that has or had this address. Running servers and signed announcements keep old ones. */
    public String forwardHost(String host, int port) {
        return moves.stream()
                .filter(move -> move.fromHost().equals(host) && move.ports().contains(port))
                .findFirst()
                .flatMap(move -> findMovedHost(move.node()))
                .orElse(host);
    }

    /** Throws if {@code nodeName} may not start. */
    public void checkStartable(String nodeName) {
        if (removedGatewayIds.stream().map(Deployment::getGatewayName).anyMatch(nodeName::equals)) {
            throw new UserInputException("node=" + nodeName + " was removed from the deployment");
        }
        if (suspendedNodes.contains(nodeName)) {
            throw new UserInputException(
                    "manifest version=" + getVersion() + " suspends node=" + nodeName
                            + "; let the administrator's 'lucerna cluster' command finish, and install the bundle that it then writes");
        }
    }

    /**
     * Returns {@code exchange} with this manifest's addresses. Its gateways are identified by their index, so a removed one repeats the
     * address of the first remaining one, unless it is at the end.
     */
    ExchangeConfig applyAddresses(ExchangeConfig exchange) {
        RegistryReplicas.Replica first = registryReplicas.getFirst();
        List<Integer> ids = listGatewayIds();
        return new ExchangeConfig(
                exchange.formatVersion(),
                exchange.exchangeId(),
                exchange.adminPublicKey(),
                exchange.epochLengthMs(),
                new ExchangeConfig.RegistryConfig(
                        first.host(),
                        first.port(),
                        first.statusPort(),
                        exchange.registry().faucet()),
                IntStream.rangeClosed(0, ids.getLast())
                        .mapToObj(id -> gateways.get(ids.contains(id) ? id : ids.getFirst()))
                        .toList());
    }

    /** Returns {@code cluster} with the present hosts of its operators. */
    ClusterConfig applyAddresses(ClusterConfig cluster) {
        ObjectNode tree = TomlFiles.toTree(cluster);
        for (int id = 0; id < cluster.operators().size(); id++) {
            var operator = (ObjectNode) tree.path("operators").path(id);
            findMovedHost(Deployment.getOperatorName(cluster.generation(), id))
                    .ifPresent(host -> operator.put("host", host));
        }
        return TomlFiles.convertTree(tree, ClusterConfig.class, ManifestFile.FILE_NAME);
    }
}
