package com.lucerna.exchange.gateway.command;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ManifestReloader;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.RegistryException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the clusters that may be active: the registry's confirmed and pending ones, cached on disk for a start while
 * the registry is down, and those of the deployment's cluster files. A background thread calls {@link #refresh()}.
 */
final class RegistryClusterDirectory implements ClusterDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryClusterDirectory.class);

    /** The addresses of one operator, as configured. */
    record Member(String host, int orderPort, int feedPort) {}

    record Cluster(int generation, ClusterRecord.State state, List<Member> operators) {}

    /** The contents of the cache file: the registry's clusters from the last confirmed one on. */
    record Saved(int formatVersion, List<Cluster> clusters) {
        Saved {
            checkRange("format_version", formatVersion, 1, StateFile.FORMAT_VERSION);
        }
    }

    private final Deployment deployment;
    private final ManifestReloader manifestReloader;
    private final Supplier<ClusterHistory> registry;
    private final StateFile<Saved> cacheFile;
    private final Map<Integer, Cluster> configuredClusters = new HashMap<>();
    private final Map<Integer, Long> fileTimesMs = new HashMap<>();
    private List<Cluster> registeredClusters;
    private boolean isRegistryFailing;
    private volatile List<ClusterEndpoints> endpoints = List.of();

    RegistryClusterDirectory(Deployment deployment, Path dataDirectory, Supplier<ClusterHistory> registry) {
        this.deployment = deployment;
        this.registry = registry;
        manifestReloader = new ManifestReloader(deployment);
        cacheFile = new StateFile<>(dataDirectory.resolve("clusters.json"), Saved.class);
        registeredClusters = cacheFile.load().map(Saved::clusters).orElse(List.of());
        readClusterFiles();
        publishEndpoints();
    }

    @Override
    public List<ClusterEndpoints> getClusters() {
        return endpoints;
    }

    DeploymentManifest getManifest() {
        return manifestReloader.getManifest();
    }

    @Override
    public long getMembershipVersion() {
        return getManifest().membershipVersion();
    }

    void refresh() {
        manifestReloader.reloadManifest();
        try {
            registeredClusters = convertHistory(registry.get());
            isRegistryFailing = false;
            cacheFile.saveIfChanged(new Saved(StateFile.FORMAT_VERSION, registeredClusters));
        } catch (RegistryException exception) {
            if (!isRegistryFailing) {
                LOGGER.info("using the last known clusters until the registry answers: {}", exception.getMessage());
            }
            isRegistryFailing = true;
        }
        try {
            readClusterFiles();
        } catch (UserInputException | UncheckedIOException exception) {
            LOGGER.debug("keeping the earlier cluster files: {}", exception.getMessage());
        }
        publishEndpoints();
    }

    private static List<Cluster> convertHistory(ClusterHistory history) {
        List<Cluster> clusters = new ArrayList<>();
        for (ClusterRecord record : history.records()) {
            if (record.state() == ClusterRecord.State.CONFIRMED) {
                clusters.clear();
            }
            clusters.add(convertCluster(record.announcement().cluster(), record.state()));
        }
        return clusters;
    }

    private static Cluster convertCluster(ClusterDescription description, ClusterRecord.State state) {
        return new Cluster(
                description.generation(),
                state,
                description.members().stream()
                        .sorted(Comparator.comparingInt(ClusterMember::id))
                        .map(member -> new Member(member.host(), member.orderPort(), member.feedPort()))
                        .toList());
    }

    private void readClusterFiles() {
        int minGeneration = getMinGeneration();
        List<Integer> generations = deployment.listGenerations().stream()
                .filter(generation -> generation >= minGeneration)
                .toList();
        configuredClusters.keySet().retainAll(generations);
        fileTimesMs.keySet().retainAll(generations);
        for (int generation : generations) {
            long modifiedTimeMs = deployment.getClusterFile(generation).toFile().lastModified();
            if (!Long.valueOf(modifiedTimeMs).equals(fileTimesMs.get(generation))) {
                ClusterDescription description =
                        DeploymentIdentities.describeCluster(deployment.loadCluster(generation));
                configuredClusters.put(generation, convertCluster(description, ClusterRecord.State.PENDING));
                fileTimesMs.put(generation, modifiedTimeMs);
            }
        }
    }

    private int getMinGeneration() {
        return registeredClusters.isEmpty() ? 0 : registeredClusters.getFirst().generation();
    }

    /**
     * A cluster file overrides a confirmed cluster's addresses, so that an operator can move to another host. An aborted
     * cluster that has a file stays, because it must reach the gateways before it is announced again.
     */
    private void publishEndpoints() {
        var candidates = new TreeMap<>(configuredClusters);
        for (Cluster cluster : registeredClusters) {
            switch (cluster.state()) {
                case CONFIRMED -> candidates.putIfAbsent(cluster.generation(), cluster);
                case PENDING -> candidates.put(cluster.generation(), cluster);
                case ABORTED ->
                    candidates.compute(cluster.generation(), (generation, _) -> configuredClusters.get(generation));
            }
        }
        endpoints = candidates.tailMap(getMinGeneration()).values().stream()
                .map(RegistryClusterDirectory::listEndpoints)
                .toList();
    }

    private static ClusterEndpoints listEndpoints(Cluster cluster) {
        return new ClusterEndpoints(
                cluster.generation(),
                cluster.operators().stream()
                        .map(member -> new ClusterEndpoints.OperatorEndpoints(
                                InetSocketAddress.createUnresolved(member.host(), member.orderPort()),
                                InetSocketAddress.createUnresolved(member.host(), member.feedPort())))
                        .toList());
    }
}
