package com.lucerna.exchange.archive.source;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The clusters, the other archives and the latest checkpoint, from the registry and the deployment. One thread refreshes it. */
public final class ClusterFinder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFinder.class);

    /** The number of epochs that are searched for the previous checkpoint, since an epoch may stay uncertified. */
    private static final int PREVIOUS_EPOCH_COUNT = 16;

    private final Deployment deployment;
    private final Registry registry;
    private final int archiveId;
    private volatile List<InetSocketAddress> archiveAddresses = List.of();
    private volatile List<ClusterRecord> records = List.of();
    private volatile NavigableMap<Integer, ClusterDescription> clusters = new TreeMap<>();
    private volatile @Nullable CheckpointCertificate latestCertificate;
    private volatile @Nullable CheckpointCertificate previousCertificate;
    private volatile long historyId;
    private final Map<Integer, Integer> sourceGenerations = new ConcurrentHashMap<>();

    public ClusterFinder(Deployment deployment, Registry registry, int archiveId) {
        this.archiveId = archiveId;
        this.deployment = deployment;
        this.registry = registry;
        historyId = ExchangeHistory.loadHistory(deployment).historyId();
    }

    /** Blocks on the registry. A cluster file overrides the registered addresses. */
    public void refreshClusters() {
        try {
            records = registry.getClusters().records();
            refreshCertificates();
        } catch (RegistryException e) {
            LOGGER.debug("keeping the last known clusters: {}", e.getMessage());
        }
        int confirmedGeneration = 0;
        for (ClusterRecord record : records) {
            int generation = record.announcement().cluster().generation();
            sourceGenerations.put(generation, confirmedGeneration);
            confirmedGeneration = record.state() == ClusterRecord.State.CONFIRMED ? generation : confirmedGeneration;
        }
        var found = new TreeMap<>(clusters);
        records.forEach(record -> found.put(
                record.announcement().cluster().generation(),
                record.announcement().cluster()));
        try {
            historyId = ExchangeHistory.loadHistory(deployment).historyId();
            for (int generation : deployment.listGenerations()) {
                ClusterConfig cluster = deployment.loadCluster(generation);
                found.put(generation, DeploymentIdentities.describeCluster(cluster));
                sourceGenerations.put(generation, cluster.sourceGeneration());
            }
            archiveAddresses = deployment.listArchiveIds().stream()
                    .filter(id -> id != archiveId)
                    .map(deployment::loadArchive)
                    .map(archive -> InetSocketAddress.createUnresolved(archive.host(), archive.port()))
                    .toList();
        } catch (UserInputException | UncheckedIOException e) {
            LOGGER.warn("cannot read the cluster files: {}", e.getMessage());
        }
        clusters = found;
    }

    private void refreshCertificates() {
        CheckpointCertificate known = latestCertificate;
        CheckpointCertificate latest = registry.findLatestCheckpoint().orElse(null);
        if (latest != null && (known == null || !latest.checkpoint().equals(known.checkpoint()))) {
            long epoch = latest.checkpoint().epoch();
            previousCertificate =
                    registry
                            .getCheckpoints(Math.max(0, epoch - 1 - PREVIOUS_EPOCH_COUNT), PREVIOUS_EPOCH_COUNT)
                            .reversed()
                            .stream()
                            .filter(certificate -> certificate.checkpoint().epoch() < epoch)
                            .findFirst()
                            .orElse(null);
        }
        latestCertificate = latest;
    }

    public List<InetSocketAddress> listOtherArchives() {
        return archiveAddresses;
    }

    public Registry getRegistry() {
        return registry;
    }

    long getHistoryId() {
        return historyId;
    }

    /** Returns the generation from which {@code generation} takes over, or 0 if none is known. */
    int getSourceGeneration(int generation) {
        return sourceGenerations.getOrDefault(generation, 0);
    }

    public Collection<ClusterDescription> listClustersFrom(int generation) {
        return clusters.tailMap(generation, true).values();
    }

    /** Returns whether a cluster takes over the state of {@code checkpoint} without reproducing it. */
    public boolean isAdopted(Checkpoint checkpoint) {
        return records.stream()
                .anyMatch(record -> record.state() != ClusterRecord.State.ABORTED
                        && record.announcement().adoptsState()
                        && record.announcement().handoffEpoch() == checkpoint.epoch() + 1);
    }

    public @Nullable CheckpointCertificate getLatestCertificate() {
        return latestCertificate;
    }

    /** Returns the registered checkpoint before the latest, whose snapshot is the oldest that operators normally hold. */
    public @Nullable CheckpointCertificate getPreviousCertificate() {
        return previousCertificate;
    }
}
