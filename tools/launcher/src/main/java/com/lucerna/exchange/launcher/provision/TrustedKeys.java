package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.transport.PemCertificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The settings that decide whom a host trusts, by name. Hosts compare their fingerprint by a channel that the
 * administrator, who writes the bundles, does not control.
 */
public record TrustedKeys(SortedMap<String, String> values) {
    /** Returns the settings of the exchange, its registry, the cluster {@code generation} and that cluster's source. */
    public static TrustedKeys collectForCluster(Deployment deployment, int generation) {
        int sourceGeneration = deployment.loadCluster(generation).sourceGeneration();
        return collectKeys(
                deployment, sourceGeneration == 0 ? List.of(generation) : List.of(sourceGeneration, generation));
    }

    static TrustedKeys collectKeys(Deployment deployment, List<Integer> generations) {
        SortedMap<String, String> values = new TreeMap<>();
        values.put("exchange_id", deployment.exchange().exchangeId());
        values.put("admin_public_key", deployment.exchange().adminPublicKey());
        values.put(
                "authority_key",
                PemCertificate.extractPublicKey(PemCertificate.readText(deployment.getAuthorityCertificateFile())));
        List<Node> pinnedNodes = new ArrayList<>(Node.listRegistryServers(deployment));
        for (int generation : generations) {
            ClusterConfig cluster = deployment.loadCluster(generation);
            values.put(
                    "cluster-" + generation,
                    cluster.sourceGeneration() + " " + cluster.rulesVersion() + " "
                            + cluster.operators().stream()
                                    .map(ClusterConfig.OperatorConfig::publicKey)
                                    .collect(Collectors.joining(" ")));
            pinnedNodes.addAll(Node.listOperators(deployment, generation));
        }
        for (Node node : pinnedNodes) {
            values.put(
                    node.getName(),
                    PinnedKeys.fromDeployment(deployment)
                            .findKey(node.getIdentity().formatCommonName())
                            .orElse(""));
        }
        return new TrustedKeys(values);
    }

    public String computeFingerprint() {
        var writer = new CanonicalWriter().writeString("lucerna.fingerprint.v1");
        values.forEach((name, value) -> writer.writeString(name).writeString(value));
        return Digest.computeSha256(writer.toBytes()).toString();
    }

    List<String> listDifferences(TrustedKeys other) {
        return Stream.concat(values.keySet().stream(), other.values.keySet().stream())
                .distinct()
                .filter(name -> !Objects.equals(values.get(name), other.values.get(name)))
                .toList();
    }
}
