package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotHeader;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.io.UncheckedIOException;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads one snapshot into a new engine, chunk by chunk. It takes each chunk from the local file if it is valid there,
 * and otherwise fetches it and writes it in place. So it both repairs a damaged snapshot and resumes a download.
 */
final class SnapshotLoader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLoader.class);
    private static final int WINDOW_CHUNKS = 24;

    private final SnapshotManifest manifest;
    private final boolean isDownload;
    private final SnapshotStore store;
    private final LoadTarget target;
    private final ChunkFetcher fetcher;
    private final ExpandableArrayBuffer readBuffer = new ExpandableArrayBuffer();
    private int fetchedCount;
    private boolean isFetching;

    /** Takes ownership of {@code target}, which has loaded the first chunks of {@code manifest}, or none. */
    SnapshotLoader(
            SnapshotManifest manifest,
            boolean isDownload,
            SnapshotStore store,
            LoadTarget target,
            ChunkFetcher fetcher) {
        this.manifest = manifest;
        this.isDownload = isDownload;
        this.store = store;
        this.target = target;
        this.fetcher = fetcher;
    }

    SnapshotHeader getHeader() {
        return manifest.header();
    }

    long getEpoch() {
        return manifest.getEpoch();
    }

    long getPosition() {
        return manifest.getCheckpoint().inputPosition();
    }

    boolean isDownload() {
        return isDownload;
    }

    boolean isComplete() {
        return target.getLoadedCount() == manifest.chunks().size();
    }

    ChunkFetcher getFetcher() {
        return fetcher;
    }

    /** Loads the next chunk if it is available, and returns whether it was. */
    boolean loadNextChunk() {
        ChunkDescriptor chunk = manifest.chunks().get(target.getLoadedCount());
        if (!isFetching && !readLocalChunk(chunk)) {
            isFetching = true;
            if (!isDownload) {
                store.reportDamage(
                        SnapshotFiles.getBaseName(getEpoch()) + SnapshotFiles.CHUNKS,
                        "invalid chunk at fileOffset=" + chunk.fileOffset());
            }
        }
        ExpandableArrayBuffer content = isFetching ? fetchChunk(chunk) : readBuffer;
        if (content == null) {
            return false;
        }
        target.decodeChunk(chunk, content);
        // A download is written in order, so nothing valid follows its first missing chunk.
        isFetching = isFetching && isDownload;
        return true;
    }

    /** Makes a download durable as a snapshot, and returns the loaded state. */
    RestoredEpoch finishLoad() {
        if (isDownload || fetchedCount > 0) {
            target.syncFile(manifest.getFileBytes());
        }
        if (isDownload) {
            store.commitSnapshot(SnapshotStore.DOWNLOAD_NAME, manifest);
        }
        RestoredEpoch restored = target.finishRestore(manifest.header().address());
        LOGGER.info(
                "snapshot loaded: epoch={} bytes={} chunks={} fetchedChunks={}",
                getEpoch(),
                manifest.getFileBytes(),
                target.getLoadedCount(),
                fetchedCount);
        return restored;
    }

    @Override
    public void close() {
        target.close();
    }

    private boolean readLocalChunk(ChunkDescriptor chunk) {
        try {
            return target.readVerifiedChunk(chunk, readBuffer);
        } catch (UncheckedIOException e) {
            LOGGER.warn("cannot read chunkIndex={} of epoch={}: {}", target.getLoadedCount(), getEpoch(), e.toString());
            return false;
        }
    }

    private @Nullable ExpandableArrayBuffer fetchChunk(ChunkDescriptor chunk) {
        fetcher.requestChunks(target.getLoadedCount(), target.getLoadedCount() + (isDownload ? WINDOW_CHUNKS : 1));
        ExpandableArrayBuffer content = target.isWriteDue() ? fetcher.pollChunk(target.getLoadedCount()) : null;
        if (content != null) {
            target.writeChunk(chunk, content);
            fetchedCount++;
        }
        return content;
    }
}
