package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.operator.handoff.WatermarkFile;
import com.lucerna.exchange.operator.service.OutputMark;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.security.Provider;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A starting state and the log that continues it. */
final class RecordedHistory implements ReplaySource {
    private final Deployment deployment;
    private final DataLocation location;
    private final ClusterConfig cluster;
    private final OutputMark outputMark;
    private final OfflineLogReader log;
    private final boolean hasExplicitStart;
    private final NavigableMap<Long, CheckpointCertificate> certificates = new TreeMap<>();
    /** Null for the genesis state. */
    private final @Nullable StoredSnapshot startSnapshot;

    /** Starts after {@code requestedEpoch} (0 is the genesis), as late as possible for {@code NEWEST_EPOCH}, or as early as possible for null. */
    RecordedHistory(Deployment deployment, DataLocation location, @Nullable Long requestedEpoch) {
        this(deployment, location, requestedEpoch, /* maxPreferredEpoch= */ 0);
    }

    /**
     * Starts at the newest intact snapshot up to {@code registered}, because no build may reproduce the results before it. The replay
     * still meets that checkpoint. Without such a snapshot it starts as early as possible.
     */
    static RecordedHistory openForRestore(
            Deployment deployment, DataLocation location, @Nullable CheckpointCertificate registered) {
        return new RecordedHistory(
                deployment,
                location,
                null,
                registered == null ? 0 : registered.checkpoint().epoch());
    }

    private RecordedHistory(
            Deployment deployment, DataLocation location, @Nullable Long requestedEpoch, long maxPreferredEpoch) {
        boolean isNewestRequested = requestedEpoch != null && requestedEpoch == Provider.NEWEST_EPOCH;
        Long startEpoch = isNewestRequested ? null : requestedEpoch;
        this.deployment = deployment;
        this.location = location;
        hasExplicitStart = startEpoch != null;
        cluster = deployment.loadCluster(location.generation());
        SnapshotFiles files = location.openSnapshotFiles();
        for (long epoch : files.listEpochs(SnapshotFiles.CERTIFICATE)) {
            files.readCertificate(epoch)
                    .filter(this::verifyCertificate)
                    .ifPresent(certificate -> certificates.put(epoch, certificate));
        }
        List<StoredSnapshot> snapshots = listCertifiedSnapshots(startEpoch);
        long snapshotIndex = snapshots.stream()
                .mapToLong(snapshot -> getOwnAddress(snapshot).index())
                .max()
                .orElse(0);
        // A running operator moves its mark, so it is read before the log.
        outputMark = location.loadOutputMark();
        log = openLog(snapshotIndex);
        try {
            // A log that ends early leads only to a state that a snapshot has passed.
            boolean isLogBehind = log.getLastIndex() < snapshotIndex;
            boolean isFromGenesis = cluster.sourceGeneration() == 0
                    && log.getBaseIndex() == 0
                    && !isLogBehind
                    && (!isNewestRequested || snapshots.isEmpty())
                    && (startEpoch == null || startEpoch == 0);
            StoredSnapshot preferred = listContinuedSnapshots(snapshots.reversed()).stream()
                    .filter(snapshot -> !isLogBehind && snapshot.getEpoch() <= maxPreferredEpoch)
                    .filter(StoredSnapshot::verifyChunks)
                    .findFirst()
                    .orElse(null);
            startSnapshot = preferred != null || isFromGenesis
                    ? preferred
                    : chooseSnapshot(isLogBehind || isNewestRequested ? snapshots.reversed() : snapshots, startEpoch);
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    @Override
    public String getExchangeId() {
        return deployment.exchange().exchangeId();
    }

    OfflineLogReader getLog() {
        return log;
    }

    /** Returns the hash of the outputs that the operator released, or {@link OutputMark#NONE} if the log ends before its entry. */
    OutputMark getOutputMark() {
        return outputMark.index() <= log.getLastIndex() ? outputMark : OutputMark.NONE;
    }

    Optional<StoredSnapshot> findStartSnapshot() {
        return Optional.ofNullable(startSnapshot);
    }

    /** Returns the valid certificates that are stored beside the snapshots. */
    Collection<CheckpointCertificate> getCertificates() {
        return certificates.values();
    }

    @Override
    public Optional<Checkpoint> findStartCheckpoint() {
        return findStartSnapshot().map(snapshot -> snapshot.manifest().getCheckpoint());
    }

    @Override
    public EntryCursor openEntries() {
        return new EntryCursor(log, getStartAddress().index());
    }

    @Override
    public Entries openRetainedEntries() {
        return new EntryCursor(log, getCopyAddress().index());
    }

    /** Returns the address of the entry that {@code cursor} has read last. */
    LogAddress getAddress(EntryCursor cursor) {
        return new LogAddress(cluster.generation(), cursor.getIndex(), log.findTerm(cursor.getIndex()));
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.ofNullable(log.getDamage())
                .map(damage -> "the log is readable only up to index=" + log.getLastIndex() + ": " + damage)
                .or(location::findSourceDamage);
    }

    @Override
    public Optional<CheckpointCertificate> findCertificate(long epoch) {
        return Optional.ofNullable(certificates.get(epoch));
    }

    /** Returns the log index and term just before the first entry to replay. */
    LogAddress getStartAddress() {
        return startSnapshot == null ? new LogAddress(cluster.generation(), 0, 0) : getOwnAddress(startSnapshot);
    }

    /**
     * Returns the log index and term just before the first entry to copy. Unless a start was selected, that includes the
     * entries before the snapshot, which the operator may have kept because no archive has them.
     */
    LogAddress getCopyAddress() {
        LogAddress start = getStartAddress();
        return hasExplicitStart || log.findTerm(start.index()) != start.term()
                ? start
                : new LogAddress(start.generation(), log.getBaseIndex(), log.findTerm(log.getBaseIndex()));
    }

    @Override
    public RestoredEpoch loadStartState() {
        return startSnapshot == null ? ReplaySource.createGenesis(deployment, cluster) : startSnapshot.loadState();
    }

    @Override
    public ArchiveWatermark loadArchiveWatermark() {
        return new WatermarkFile(location.logDirectory()).loadWatermark();
    }

    @Override
    public void close() {
        log.close();
    }

    private boolean verifyCertificate(CheckpointCertificate certificate) {
        int generation = certificate.checkpoint().generation();
        return certificate.checkpoint().exchangeId().equals(getExchangeId())
                && Files.exists(deployment.getClusterFile(generation))
                && certificate.isSignedBy(DeploymentIdentities.describeCluster(deployment.loadCluster(generation)));
    }

    /** Steps over damage only if it keeps the log from reaching {@code snapshotIndex}. */
    private OfflineLogReader openLog(long snapshotIndex) {
        var volume = new DirectVolume(location.logDirectory());
        var prefix = new OfflineLogReader(volume);
        if (prefix.getDamage() == null || prefix.getLastIndex() >= snapshotIndex) {
            return prefix;
        }
        LoggerFactory.getLogger(RecordedHistory.class)
                .warn("{} has damaged entries that a snapshot supersedes: {}", location.name(), prefix.getDamage());
        prefix.close();
        return new OfflineLogReader(volume, snapshotIndex);
    }

    private List<StoredSnapshot> listCertifiedSnapshots(@Nullable Long startEpoch) {
        return StoredSnapshot.listSnapshots(location.snapshotDirectory()).stream()
                .filter(snapshot -> !snapshot.isEvidence() && (startEpoch == null || snapshot.getEpoch() == startEpoch))
                .filter(snapshot -> findCertifiedCheckpoint(snapshot.getEpoch())
                        .equals(Optional.of(snapshot.manifest().getCheckpoint())))
                .toList();
    }

    private List<StoredSnapshot> listContinuedSnapshots(List<StoredSnapshot> snapshots) {
        LogEntry firstEntry = new EntryCursor(log, log.getBaseIndex()).readNextEntry();
        long minPosition = firstEntry == null ? 0 : firstEntry.getPosition() - 1;
        return snapshots.stream()
                .filter(snapshot -> getOwnAddress(snapshot).index() >= log.getBaseIndex()
                        && snapshot.manifest().getCheckpoint().inputPosition() >= minPosition)
                .toList();
    }

    private StoredSnapshot chooseSnapshot(List<StoredSnapshot> snapshots, @Nullable Long startEpoch) {
        List<StoredSnapshot> candidates = listContinuedSnapshots(snapshots);
        // The last one has no alternative, and its first use reports any damage.
        return candidates.stream()
                .filter(snapshot -> snapshot.equals(candidates.getLast()) || snapshot.verifyChunks())
                .findFirst()
                .orElseThrow(() -> new UserInputException(location.name() + " has no majority-signed snapshot"
                        + (startEpoch == null ? "" : " of epoch=" + startEpoch)
                        + " that its log continues: the log starts after index="
                        + log.getBaseIndex()));
    }

    /** A snapshot from the previous cluster precedes all of this cluster's log. */
    private LogAddress getOwnAddress(StoredSnapshot snapshot) {
        LogAddress address = snapshot.manifest().header().address();
        return address.generation() == cluster.generation() ? address : new LogAddress(cluster.generation(), 0, 0);
    }
}
