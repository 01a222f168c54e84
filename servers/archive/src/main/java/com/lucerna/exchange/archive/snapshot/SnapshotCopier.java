package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.archive.ArchiveSettings;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.archive.source.ClusterFinder;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads the snapshot of the latest registered checkpoint when one is due, and deletes what has expired. After a hole it
 * first tries the previous checkpoint, because the history resumes only at a snapshot. An adopted state is always due, because a correct release cannot compute it.
 */
public final class SnapshotCopier implements Agent {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCopier.class);
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Transfer(SnapshotDownload download, SnapshotWriter writer, long epoch, boolean isLatest) {}

    private final SnapshotCatalog catalog;
    private final ArchivedLog log;
    private final ClusterFinder clusters;
    private final Network network;
    private final NanoClock clock;
    private final ArchiveSettings settings;
    private final LongSupplier expiryTimeSupplier;
    private final SnapshotFiller filler;
    private @Nullable Transfer transfer;
    private long nextCheckNs;
    private int failureCount;

    /** The failed downloads of a previous checkpoint. They raise no alarm, since operators may have deleted its snapshot. */
    private int previousFailureCount;

    private volatile @Nullable String alarm;

    public SnapshotCopier(
            SnapshotCatalog catalog,
            ArchivedLog log,
            ClusterFinder clusters,
            Network network,
            NanoClock clock,
            ArchiveSettings settings,
            LongSupplier expiryTimeSupplier,
            Predicate<ArchivedSnapshot> isIndexed) {
        filler = new SnapshotFiller(
                catalog, log, clusters, network, clock, settings.downloadMibPerSecond(), expiryTimeSupplier, isIndexed);
        this.expiryTimeSupplier = expiryTimeSupplier;
        this.catalog = catalog;
        this.log = log;
        this.clusters = clusters;
        this.network = network;
        this.clock = clock;
        this.settings = settings;
        nextCheckNs = clock.nanoTime();
    }

    /** Any thread may call it. */
    public Optional<String> findAlarm() {
        return Optional.ofNullable(alarm);
    }

    @Override
    public int doWork() throws IOException {
        int workCount = network.poll();
        filler.advanceTransfer();
        if (transfer != null) {
            advanceTransfer(transfer);
        } else if (clock.nanoTime() - nextCheckNs >= 0) {
            nextCheckNs = clock.nanoTime() + CHECK_INTERVAL_NS;
            CheckpointCertificate certificate = clusters.getLatestCertificate();
            CheckpointCertificate previous = clusters.getPreviousCertificate();
            long searchedPosition = log.getSearchedPosition();
            if (!filler.requestSnapshots()
                    || certificate == null
                    || certificate.checkpoint().inputPosition() > searchedPosition) {
                // Another server may yet send entries or a snapshot, which changes the snapshot that is due.
                return workCount;
            }
            if (previous != null && isPreviousSnapshotDue(previous.checkpoint())) {
                startTransfer(previous, /* isLatest= */ false);
            } else if (isSnapshotDue(certificate.checkpoint())) {
                startTransfer(certificate, /* isLatest= */ true);
            }
        }
        return workCount;
    }

    private boolean isPreviousSnapshotDue(Checkpoint previous) {
        List<LogRange> ranges = log.listRanges();
        boolean isAdopted = clusters.isAdopted(previous);
        return ranges.size() > (isAdopted ? 0 : 1)
                && previousFailureCount < ClusterDescription.MAX_MEMBER_COUNT
                && ranges.getLast().isContinuationOf(previous.inputPosition())
                && catalog.listSnapshots().stream()
                        .noneMatch(snapshot -> isAdopted
                                ? snapshot.getPosition() >= previous.inputPosition()
                                : ranges.getLast().isContinuationOf(snapshot.getPosition()));
    }

    private boolean isSnapshotDue(Checkpoint latest) {
        List<LogRange> ranges = log.listRanges();
        List<ArchivedSnapshot> snapshots = catalog.listSnapshots();
        if (ranges.isEmpty() || !ranges.getLast().isContinuationOf(latest.inputPosition())) {
            return false;
        }
        if (snapshots.isEmpty()) {
            return true;
        }
        ArchivedSnapshot newest = snapshots.getLast();
        return latest.inputPosition() > newest.getPosition()
                && (!ranges.getLast().isContinuationOf(newest.getPosition())
                        || clusters.isAdopted(latest)
                        || latest.generation() != newest.getCheckpoint().generation()
                        || log.getLastTimeMs() - newest.timeMs()
                                >= TimeUnit.SECONDS.toMillis(settings.snapshotIntervalS()));
    }

    private void startTransfer(CheckpointCertificate certificate, boolean isLatest) throws IOException {
        Checkpoint checkpoint = certificate.checkpoint();
        List<ClusterMember> members = clusters.listClustersFrom(checkpoint.generation()).stream()
                .flatMap(cluster -> cluster.members().stream())
                .toList();
        if (!members.isEmpty()) {
            var writer = new SnapshotWriter(catalog, certificate);
            var download = new SnapshotDownload(
                    network,
                    members.get((isLatest ? failureCount : previousFailureCount) % members.size()),
                    checkpoint,
                    clock,
                    settings.downloadMibPerSecond(),
                    writer);
            transfer = new Transfer(download, writer, checkpoint.epoch(), isLatest);
        }
    }

    private void advanceTransfer(Transfer current) {
        current.download().advanceDownload();
        String failure = current.download().getFailure();
        if (failure == null && !current.download().isComplete()) {
            return;
        }
        current.writer().close();
        transfer = null;
        if (failure != null && !current.isLatest()) {
            LOGGER.info("cannot download the snapshot of the previous epoch={}: {}", current.epoch(), failure);
            previousFailureCount++;
            return;
        }
        failureCount = failure == null ? 0 : failureCount + 1;
        alarm = failureCount > ClusterDescription.MAX_MEMBER_COUNT
                ? "The snapshot of epoch=" + current.epoch() + " cannot be stored: " + failure
                : null;
        if (failure == null) {
            LOGGER.info("stored the snapshot of epoch={}", current.epoch());
            previousFailureCount = 0;
            deleteExpiredFiles();
        }
    }

    private void deleteExpiredFiles() {
        long expiryTimeMs = expiryTimeSupplier.getAsLong();
        List<ArchivedSnapshot> snapshots = catalog.listSnapshots();
        Retention.listObsolete(snapshots, log.listRanges(), expiryTimeMs).forEach(catalog::deleteSnapshot);
        Retention.findBase(snapshots, expiryTimeMs).ifPresent(base -> log.deleteSegmentsBefore(base.getPosition()));
    }

    @Override
    public String roleName() {
        return "snapshot-copier";
    }
}
