package com.lucerna.exchange.config;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The changeable copy of a {@link DeploymentManifest} from which {@link ManifestFile} signs the next version. */
public final class ManifestDraft {
    public final List<RegistryReplicas.Replica> registryReplicas;
    public final List<ExchangeConfig.GatewayConfig> gateways;
    public final List<Integer> removedGatewayIds;
    public final List<DeploymentManifest.Archive> archives;
    public final List<DeploymentManifest.Move> moves;
    public final SortedSet<String> suspendedNodes;
    public final SortedSet<String> revokedCertificates;
    public SiteLayout sites;
    public String preferredSite;

    /** Whether the manifest gets a new version although its content is the same. */
    public boolean needsNewVersion;

    private final DeploymentManifest source;

    public ManifestDraft(DeploymentManifest source) {
        this.source = source;
        registryReplicas = new ArrayList<>(source.registryReplicas());
        gateways = new ArrayList<>(source.gateways());
        removedGatewayIds = new ArrayList<>(source.removedGatewayIds());
        archives = new ArrayList<>(source.archives());
        moves = new ArrayList<>(source.moves());
        suspendedNodes = new TreeSet<>(source.suspendedNodes());
        revokedCertificates = new TreeSet<>(source.revokedCertificates());
        sites = source.getSiteLayout();
        preferredSite = source.preferredSite();
    }

    DeploymentManifest createManifest(List<Long> versions) {
        return new DeploymentManifest(
                source.formatVersion(),
                source.exchangeId(),
                versions,
                source.membershipVersion() + (source.suspendedNodes().containsAll(suspendedNodes) ? 0 : 1),
                preferredSite,
                List.copyOf(removedGatewayIds),
                List.copyOf(suspendedNodes),
                List.copyOf(revokedCertificates),
                sites.hosts(),
                List.copyOf(registryReplicas),
                List.copyOf(gateways),
                List.copyOf(archives),
                List.copyOf(moves));
    }
}
