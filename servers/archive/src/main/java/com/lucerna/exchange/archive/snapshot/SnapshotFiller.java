package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.DamagedArchiveException;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.archive.source.ClusterFinder;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.transport.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other archives for an earlier snapshot in each range of the log. The entries before a range's first snapshot
 * cannot be executed, so without it their history would be lost with the archive that they were copied from.
 */
final class SnapshotFiller {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiller.class);
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

    private record Request(InetSocketAddress address, long minPosition) {}

    private record Transfer(Request request, PeerSnapshotDownload download) {}

    private final SnapshotCatalog catalog;
    private final ArchivedLog log;
    private final ClusterFinder clusters;
    private final Network network;
    private final NanoClock clock;
    private final Pacer pacer;
    private final LongSupplier expiryTimeSupplier;
    private final Predicate<ArchivedSnapshot> isIndexed;
    private final Path temporaryFile;
    private final Map<Request, Long> endTimesNs = new HashMap<>();
    private @Nullable Transfer transfer;

    /** {@code isIndexed} tells whether the index has the entries that follow a snapshot. */
    SnapshotFiller(
            SnapshotCatalog catalog,
            ArchivedLog log,
            ClusterFinder clusters,
            Network network,
            NanoClock clock,
            int mibPerSecond,
            LongSupplier expiryTimeSupplier,
            Predicate<ArchivedSnapshot> isIndexed) {
        this.catalog = catalog;
        this.log = log;
        this.clusters = clusters;
        this.network = network;
        this.clock = clock;
        this.expiryTimeSupplier = expiryTimeSupplier;
        this.isIndexed = isIndexed;
        pacer = new Pacer(clock, mibPerSecond * Pacer.BYTES_PER_MIB);
        temporaryFile = catalog.getDirectory().resolve("filling.tmp");
    }

    /** Starts the next request that is due, and returns whether each has been made at least once. */
    boolean requestSnapshots() {
        Map<Request, Long> maxPositions = listRequests();
        endTimesNs.keySet().retainAll(maxPositions.keySet());
        if (transfer == null) {
            maxPositions.entrySet().stream()
                    .filter(entry -> getAgeNs(entry.getKey()) >= RETRY_INTERVAL_NS)
                    .max(Comparator.comparingLong(entry -> getAgeNs(entry.getKey())))
                    .ifPresent(entry -> startTransfer(entry.getKey(), entry.getValue()));
        }
        return endTimesNs.size() == maxPositions.size();
    }

    private long getAgeNs(Request request) {
        Long endTimeNs = endTimesNs.get(request);
        return endTimeNs == null ? Long.MAX_VALUE : clock.nanoTime() - endTimeNs;
    }

    /** Returns each request with the last position at which a snapshot would extend the history. */
    private Map<Request, Long> listRequests() {
        Map<Request, Long> maxPositions = new HashMap<>();
        for (LogRange range : log.listRanges()) {
            long minPosition = range.firstPosition() - 1;
            Optional<ArchivedSnapshot> first = catalog.findEarliest(minPosition, Long.MAX_VALUE);
            long endPosition = Math.min(
                    range.lastPosition(),
                    first.map(ArchivedSnapshot::getPosition).orElse(Long.MAX_VALUE));
            // The retention deletes every snapshot before an expired one.
            boolean isExpired = first.isPresent() && first.get().timeMs() < expiryTimeSupplier.getAsLong();
            if (minPosition > 0
                    && minPosition < endPosition
                    && minPosition <= log.getSearchedPosition()
                    && !isExpired) {
                clusters.listOtherArchives()
                        .forEach(address -> maxPositions.put(new Request(address, minPosition), endPosition - 1));
            }
        }
        return maxPositions;
    }

    private void startTransfer(Request request, long maxPosition) {
        transfer = new Transfer(
                request,
                new PeerSnapshotDownload(
                        network, request.address(), request.minPosition(), maxPosition, temporaryFile, clock, pacer));
    }

    /** Blocks on the disk and the registry when a download has ended. */
    void advanceTransfer() {
        if (transfer != null && transfer.download().pollEnd()) {
            try {
                if (transfer.download().isComplete()) {
                    addSnapshot(ArchivedSnapshot.verifyFile(temporaryFile));
                }
            } catch (IOException | DamagedArchiveException | RegistryException e) {
                LOGGER.warn(
                        "cannot store the snapshot from address={}: {}",
                        transfer.request().address(),
                        e.toString());
            }
            endTimesNs.put(transfer.request(), clock.nanoTime());
            transfer = null;
        }
    }

    private void addSnapshot(ArchivedSnapshot snapshot) throws IOException {
        Checkpoint checkpoint = snapshot.getCheckpoint();
        if (clusters.getRegistry()
                .findCheckpoint(checkpoint.epoch())
                .filter(registered -> registered.checkpoint().equals(checkpoint))
                .isEmpty()) {
            throw new DamagedArchiveException(
                    temporaryFile, "its checkpoint of epoch=" + checkpoint.epoch() + " is not registered");
        }
        boolean isIndexOutdated = !isIndexed.test(snapshot);
        // The indexer must not start again between the two steps.
        synchronized (log) {
            if (isIndexOutdated) {
                log.invalidateIndex(snapshot.getPosition() + 1);
            }
            catalog.installFile(temporaryFile, checkpoint.epoch());
        }
        LOGGER.info("stored another archive's snapshot of epoch={}", checkpoint.epoch());
    }
}
