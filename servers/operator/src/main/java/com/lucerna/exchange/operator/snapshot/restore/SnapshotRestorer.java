package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.operator.service.RestoreRequest;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.peer.PartialSnapshot;
import com.lucerna.exchange.operator.snapshot.peer.SnapshotPeer;
import com.lucerna.exchange.operator.snapshot.registry.RegistryPublisher;
import com.lucerna.exchange.operator.snapshot.store.ClusterLineage;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotHeader;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses a majority-signed snapshot for a restore request, and chooses again when loading it stalls or is superseded. */
public final class SnapshotRestorer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRestorer.class);
    private static final long SELECTION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long IO_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
    /** Longer than a link's timeout, after which its requests move to other peers. */
    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(7);
    /** The silence that ends an optional download. Clients may be waiting for this operator. */
    private static final long OPTIONAL_DOWNLOAD_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** An awaited snapshot that no peer saves for this long will not come soon, so the newest that exists is loaded. */
    private static final long PARTIAL_SNAPSHOT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** Longer, for one that a peer has saved: its partial snapshot is loaded by then, and the alternative is a download and a replay. */
    private static final long SIGNATURE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

    /** The longest wait, after a start, for the first summaries of this cluster's peers. */
    private static final long CONTACT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final NanoClock clock;
    private final SnapshotSettings settings;
    private final IntFunction<EngineRestorer> restorerFactory;
    private final SnapshotStore store;
    private final ClusterLineage lineage;
    private final BlockIo io;
    private final List<SnapshotPeer> peers;
    private final RegistryPublisher publisher;
    /** The epochs whose loading has stalled during the present request; they are retried if nothing else is left. */
    private final Set<Long> failedEpochs = new TreeSet<>();

    private @Nullable Restore restore;
    private @Nullable SnapshotHeader requestedHeader;
    private @Nullable SnapshotManifest receivedManifest;
    private @Nullable SnapshotLoader loader;
    private @Nullable PartialSnapshotLoader partialSnapshotLoader;
    private @Nullable SnapshotPreload preload;
    private volatile long awaitedPosition;

    /** The last time at which no snapshot was awaited, or a peer was saving one. */
    private long lastSaveEvidenceNs;

    /** Whether a download of the present request has failed on this volume, so that a replay is preferred to another. */
    private boolean hasDownloadFailed;

    /** The time of the last chunk of the load, or of the first request for its manifest. */
    private long lastProgressNs;

    private long deadlineNs;

    /** The peers that were asked for a manifest, from the earliest request to the latest. */
    private final List<SnapshotPeer> askedPeers = new ArrayList<>();

    private record Restore(RestoreRequest request, CompletableFuture<Optional<RestoredEpoch>> result, long startNs) {}

    public SnapshotRestorer(
            NanoClock clock,
            SnapshotSettings settings,
            IntFunction<EngineRestorer> restorerFactory,
            SnapshotStore store,
            List<SnapshotPeer> peers,
            RegistryPublisher publisher) {
        this.clock = clock;
        this.settings = settings;
        this.restorerFactory = restorerFactory;
        this.store = store;
        lineage = store.getLineage();
        io = new BlockIo(settings.ioBlockKib());
        this.peers = peers;
        this.publisher = publisher;
    }

    public void setPreload(SnapshotPreload startedPreload) {
        preload = startedPreload;
    }

    public boolean isRestoring() {
        return restore != null;
    }

    public Optional<Long> findLoadingEpoch() {
        return Optional.ofNullable(loader).map(SnapshotLoader::getEpoch);
    }

    public long getLoadingPosition() {
        return loader == null ? 0 : loader.getPosition();
    }

    /** Any thread may call it. */
    public void setAwaitedPosition(long minPosition) {
        awaitedPosition = minPosition;
    }

    /** Replaces an earlier request, and keeps what has been loaded for it if that serves the new one. */
    public void startRestore(RestoreRequest request, CompletableFuture<Optional<RestoredEpoch>> result) {
        cancelRequest();
        long nowNs = clock.nanoTime();
        restore = new Restore(request, result, nowNs);
        lastSaveEvidenceNs = nowNs;
        if (loader == null || !isAcceptable(loader.getHeader(), request)) {
            closeLoader();
            deadlineNs = nowNs;
        }
    }

    public void abandonRestore() {
        discardPreload();
        closeLoader();
        closePartialSnapshot();
        cancelRequest();
    }

    private void cancelRequest() {
        failedEpochs.clear();
        hasDownloadFailed = false;
        if (restore != null) {
            restore.result().cancel(false);
            restore = null;
        }
    }

    public int doWork() {
        Restore current = restore;
        if (current == null) {
            return 0;
        }
        try {
            long minPosition = updateAwaitedPosition();
            if (loader != null && isSuperseded(loader, current.request(), minPosition)) {
                closeLoader();
                deadlineNs = clock.nanoTime();
            }
            if (loader != null) {
                return advanceLoader(current, loader);
            }
            return isAwaitingCertificate(minPosition) ? loadPartialSnapshot(minPosition) : selectSnapshot(current);
        } catch (StateFormatException | IllegalArgumentException e) {
            // The chunks have the signed digest, so this build cannot read the state and another copy would not help.
            current.result().completeExceptionally(e);
            abandonRestore();
            return 1;
        } catch (UncheckedIOException e) {
            abandonFailedLoad();
            throw e;
        }
    }

    /** Makes the next choice another snapshot, and frees the space that it may need. */
    private void abandonFailedLoad() {
        deadlineNs = clock.nanoTime() + (hasDownloadFailed ? IO_RETRY_INTERVAL_NS : 0);
        hasDownloadFailed = true;
        if (loader != null && !loader.isDownload()) {
            failedEpochs.add(loader.getEpoch());
        }
        closeLoader();
        closePartialSnapshot();
        store.deleteWorkFiles();
    }

    public void receiveReply(SnapshotPeer peer, SnapshotFrame frame, DirectBuffer buffer, int offset, int length) {
        if (loader != null) {
            loader.getFetcher().receiveChunk(peer, frame, buffer, offset, length);
        } else if (requestedHeader != null
                && frame.chunkIndex() == SnapshotFrame.MANIFEST_INDEX
                && frame.epoch() == requestedHeader.getEpoch()) {
            deadlineNs = clock.nanoTime() + SELECTION_INTERVAL_NS;
            if (length > 0) {
                // The constructor checks the received chunk hashes against the certified digest.
                SnapshotManifest received =
                        SnapshotManifest.readFrom(SnapshotFrame.createReader(buffer, offset, length));
                receivedManifest = new SnapshotManifest(requestedHeader, received.chunks(), received.balanceRoot());
            }
        } else if (partialSnapshotLoader != null) {
            partialSnapshotLoader.receiveChunk(peer, frame, buffer, offset, length);
        }
    }

    /** Returns the awaited position, or 0 if the wait has timed out or this volume cannot take that snapshot. */
    private long updateAwaitedPosition() {
        long minPosition = hasDownloadFailed ? 0 : awaitedPosition;
        long nowNs = clock.nanoTime();
        if (!isAwaitingCertificate(minPosition)
                || peers.stream()
                        .anyMatch(peer -> peer.isInOwnCluster()
                                && !peer.getSummary().partialSnapshots().isEmpty())) {
            lastSaveEvidenceNs = nowNs;
        }
        long waitedNs = nowNs - lastSaveEvidenceNs;
        return waitedNs < PARTIAL_SNAPSHOT_TIMEOUT_NS || (waitedNs < SIGNATURE_TIMEOUT_NS && isSavedByPeer(minPosition))
                ? minPosition
                : 0;
    }

    private boolean isSavedByPeer(long minPosition) {
        return peers.stream()
                .filter(SnapshotPeer::isInOwnCluster)
                .flatMap(peer -> peer.getSummary().snapshots().stream())
                .anyMatch(header -> header.checkpoint().inputPosition() >= minPosition);
    }

    private boolean isAwaitingCertificate(long minPosition) {
        return minPosition
                > store.findLatestCertified().map(Checkpoint::inputPosition).orElse(0L);
    }

    private boolean isSuperseded(SnapshotLoader activeLoader, RestoreRequest request, long minPosition) {
        return activeLoader.getPosition() < minPosition
                && (isAwaitingCertificate(minPosition)
                        || findOffer(request, true)
                                .filter(header -> header.checkpoint().inputPosition() >= minPosition)
                                .isPresent());
    }

    private int loadPartialSnapshot(long minPosition) {
        if (partialSnapshotLoader != null
                && partialSnapshotLoader.getPartialSnapshot().inputPosition() >= minPosition) {
            return partialSnapshotLoader.loadNextChunk() ? 1 : 0;
        }
        closeLoader();
        closePartialSnapshot();
        if (clock.nanoTime() < deadlineNs) {
            return 0;
        }
        deadlineNs = clock.nanoTime() + SELECTION_INTERVAL_NS;
        for (SnapshotPeer peer : peers) {
            for (PartialSnapshot partialSnapshot : peer.getSummary().partialSnapshots()) {
                if (peer.isInOwnCluster() && partialSnapshot.inputPosition() >= minPosition) {
                    partialSnapshotLoader = new PartialSnapshotLoader(
                            partialSnapshot,
                            peer,
                            createTarget(SnapshotStore.DOWNLOAD_NAME, partialSnapshot.rulesVersion()));
                    return 1;
                }
            }
        }
        return 0;
    }

    private LoadTarget createTarget(String fileName, int rulesVersion) {
        discardPreload();
        return new LoadTarget(
                io,
                store.openChunkFile(fileName),
                new Pacer(clock, settings.downloadMibPerSecond() * Pacer.BYTES_PER_MIB),
                () -> restorerFactory.apply(rulesVersion));
    }

    private int selectSnapshot(Restore current) {
        if (receivedManifest != null) {
            startLoader(receivedManifest, true);
            return 1;
        }
        long nowNs = clock.nanoTime();
        if (nowNs < deadlineNs || (nowNs - current.startNs() < CONTACT_TIMEOUT_NS && isAwaitingSummaries())) {
            return 0;
        }
        deadlineNs = nowNs + SELECTION_INTERVAL_NS;
        RestoreRequest request = current.request();
        if (requestedHeader != null && isOptionalDownloadStalled(request)) {
            abandonStalledEpoch(requestedHeader.getEpoch());
        }
        Optional<SnapshotManifest> local = findLocalSnapshot(request);
        // Downloading a later snapshot is quicker than replaying the epochs before it.
        long localEpoch = local.map(SnapshotManifest::getEpoch).orElse(0L);
        Optional<SnapshotHeader> offer = findOffer(request, true).filter(header -> header.getEpoch() > localEpoch);
        if (offer.isPresent() && !(hasDownloadFailed && canRestoreLocally(request))) {
            requestManifest(offer.get());
        } else if (local.isPresent()) {
            loadLocalSnapshot(current, local.get());
        } else if (isGenesisAcceptable(request)) {
            finishRestore(current, Optional.empty());
        } else {
            findOffer(request, false).ifPresentOrElse(this::requestManifest, failedEpochs::clear);
            return 0;
        }
        return 1;
    }

    private Optional<SnapshotManifest> findLocalSnapshot(RestoreRequest request) {
        return store.getManifests().stream()
                .filter(manifest -> isAcceptable(manifest.header(), request))
                .findFirst();
    }

    private boolean isGenesisAcceptable(RestoreRequest request) {
        return lineage.sourceCluster() == null && request.minIndex() == 0 && request.minPosition() == 0;
    }

    private boolean canRestoreLocally(RestoreRequest request) {
        return isGenesisAcceptable(request) || findLocalSnapshot(request).isPresent();
    }

    /** A download is optional if no leader asks for it, and a replay can replace it. Its holders may have failed unnoticed. */
    private boolean isOptionalDownloadStalled(RestoreRequest request) {
        return awaitedPosition == 0
                && clock.nanoTime() - lastProgressNs > OPTIONAL_DOWNLOAD_TIMEOUT_NS
                && canRestoreLocally(request);
    }

    private void abandonStalledEpoch(long epoch) {
        LOGGER.warn("no peer supplies the next chunk of epoch={}; choosing a snapshot again", epoch);
        failedEpochs.add(epoch);
        deadlineNs = clock.nanoTime();
        closeLoader();
    }

    private void loadLocalSnapshot(Restore current, SnapshotManifest manifest) {
        if (preload == null || !preload.canSupply(manifest)) {
            startLoader(manifest, false);
            return;
        }
        Optional<RestoredEpoch> restored = preload.pollState();
        if (restored.isPresent()) {
            preload = null;
            LOGGER.info(
                    "snapshot loaded: epoch={} bytes={} chunks={} fetchedChunks=0",
                    manifest.getEpoch(),
                    manifest.getFileBytes(),
                    manifest.chunks().size());
            finishRestore(current, restored);
        }
    }

    private void discardPreload() {
        if (preload != null) {
            preload.discardState();
            preload = null;
        }
    }

    /** A majority holds each certified snapshot, so the summaries of a majority suffice. */
    private boolean isAwaitingSummaries() {
        List<SnapshotPeer> ownPeers =
                peers.stream().filter(SnapshotPeer::isInOwnCluster).toList();
        return !ownPeers.stream().allMatch(SnapshotPeer::isContacted)
                && 1 + ownPeers.stream().filter(SnapshotPeer::hasSummary).count()
                        < lineage.cluster().getMajorityCount();
    }

    /** Returns the newest acceptable snapshot of a peer. One of the source cluster must also be registered. */
    private Optional<SnapshotHeader> findOffer(RestoreRequest request, boolean isFromOwnCluster) {
        return peers.stream()
                .filter(peer -> peer.isInOwnCluster() == isFromOwnCluster)
                .flatMap(peer -> peer.getSummary().snapshots().stream())
                .filter(header -> isAcceptable(header, request)
                        && (isFromOwnCluster || publisher.isLatestRegistered(header.checkpoint())))
                .max(Comparator.comparingLong(SnapshotHeader::getEpoch)
                        .thenComparingLong(header -> lineage.getLogIndex(header.address())));
    }

    private boolean isAcceptable(SnapshotHeader header, RestoreRequest request) {
        return !failedEpochs.contains(header.getEpoch())
                && store.isCertified(header.checkpoint())
                && lineage.getLogIndex(header.address()) >= request.minIndex()
                && header.checkpoint().inputPosition() >= request.minPosition();
    }

    private void requestManifest(SnapshotHeader header) {
        List<SnapshotPeer> holders = peers.stream()
                .filter(peer -> peer.getSummary().hasSnapshot(header.checkpoint()))
                .toList();
        lastProgressNs = header.equals(requestedHeader) ? lastProgressNs : clock.nanoTime();
        requestedHeader = header;
        deadlineNs = clock.nanoTime() + ChunkFetcher.STALL_TIMEOUT_NS;
        // A rotation by index could repeat a silent holder, because the list grows as summaries arrive.
        SnapshotPeer holder = Collections.min(holders, Comparator.comparingInt(askedPeers::indexOf));
        askedPeers.remove(holder);
        askedPeers.add(holder);
        holder.sendRequest(header.getEpoch(), SnapshotFrame.MANIFEST_INDEX);
    }

    private void startLoader(SnapshotManifest manifest, boolean isDownload) {
        closeLoader();
        LoadTarget target;
        if (isDownload && partialSnapshotLoader != null && partialSnapshotLoader.isPrefixOf(manifest)) {
            target = partialSnapshotLoader.getTarget();
            partialSnapshotLoader = null;
        } else {
            closePartialSnapshot();
            target = createTarget(
                    isDownload
                            ? SnapshotStore.DOWNLOAD_NAME
                            : SnapshotFiles.getBaseName(manifest.getEpoch()) + SnapshotFiles.CHUNKS,
                    manifest.getCheckpoint().rulesVersion());
        }
        LOGGER.info(
                "loading a snapshot: epoch={} bytes={} isDownload={} preloadedChunks={}",
                manifest.getEpoch(),
                manifest.getFileBytes(),
                isDownload,
                target.getLoadedCount());
        loader = new SnapshotLoader(manifest, isDownload, store, target, new ChunkFetcher(manifest, peers, clock));
        lastProgressNs = clock.nanoTime();
    }

    private int advanceLoader(Restore current, SnapshotLoader activeLoader) {
        if (activeLoader.isComplete()) {
            finishRestore(current, Optional.of(activeLoader.finishLoad()));
            return 1;
        }
        if (activeLoader.loadNextChunk()) {
            lastProgressNs = clock.nanoTime();
            return 1;
        }
        if (clock.nanoTime() - lastProgressNs >= STALL_TIMEOUT_NS
                || (activeLoader.isDownload()
                        && (!activeLoader.getFetcher().hasHolder() || isOptionalDownloadStalled(current.request())))) {
            abandonStalledEpoch(activeLoader.getEpoch());
        }
        return 0;
    }

    private void finishRestore(Restore current, Optional<RestoredEpoch> restored) {
        if (!current.result().complete(restored)) {
            restored.ifPresent(epoch -> epoch.engine().close());
        }
        abandonRestore();
    }

    private void closePartialSnapshot() {
        if (partialSnapshotLoader != null) {
            partialSnapshotLoader.getTarget().close();
            partialSnapshotLoader = null;
        }
    }

    private void closeLoader() {
        requestedHeader = null;
        receivedManifest = null;
        if (loader != null) {
            loader.close();
            loader = null;
        }
    }
}
