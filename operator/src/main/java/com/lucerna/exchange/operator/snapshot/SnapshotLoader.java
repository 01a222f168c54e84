package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.storage.VolumeFile;
import java.io.UncheckedIOException;
import java.util.List;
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
    private final BlockIo io;
    private final VolumeFile file;
    private final StateDecoder decoder;
    private final ChunkFetcher fetcher;
    private final Pacer writePacer;
    private final ExpandableArrayBuffer readBuffer = new ExpandableArrayBuffer();
    private int nextIndex;
    private int fetchedCount;
    private boolean isFetching;

    SnapshotLoader(
            SnapshotContext context,
            SnapshotStore store,
            BlockIo io,
            List<SnapshotPeer> peers,
            SnapshotManifest manifest,
            boolean isDownload) {
        this.manifest = manifest;
        this.isDownload = isDownload;
        this.store = store;
        this.io = io;
        fetcher = new ChunkFetcher(manifest, peers, context.clock());
        writePacer = new Pacer(context.clock(), context.settings().downloadMibPerSecond() * Pacer.BYTES_PER_MIB);
        file = store.openChunkFile(
                isDownload
                        ? SnapshotStore.DOWNLOAD_NAME
                        : SnapshotFiles.getBaseName(manifest.getEpoch()) + SnapshotFiles.CHUNKS);
        decoder = new StateDecoder(manifest.header(), context.restorerFactory());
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
        return nextIndex == manifest.chunks().size();
    }

    ChunkFetcher getFetcher() {
        return fetcher;
    }

    /** Loads the next chunk if it is available, and returns whether it was. */
    boolean loadNextChunk() {
        ChunkDescriptor chunk = manifest.chunks().get(nextIndex);
        isFetching = isFetching || !readLocalChunk(chunk);
        ExpandableArrayBuffer content = isFetching ? fetchChunk(chunk) : readBuffer;
        if (content == null) {
            return false;
        }
        decoder.addChunk(content, chunk.length());
        nextIndex++;
        // A download is written in order, so nothing valid follows its first missing chunk.
        isFetching = isFetching && isDownload;
        return true;
    }

    /** Makes a download durable as a snapshot, and returns the loaded state. */
    RestoredEpoch finishLoad() {
        if (isDownload) {
            file.truncate(manifest.getFileBytes());
            store.commitSnapshot(SnapshotStore.DOWNLOAD_NAME, manifest, null);
        }
        RestoredEpoch restored = decoder.finishRestore();
        LOGGER.info(
                "snapshot loaded: epoch={} bytes={} chunks={} fetchedChunks={}",
                getEpoch(),
                manifest.getFileBytes(),
                nextIndex,
                fetchedCount);
        return restored;
    }

    @Override
    public void close() {
        decoder.close();
        file.close();
    }

    private boolean readLocalChunk(ChunkDescriptor chunk) {
        try {
            return io.readVerifiedChunk(file, chunk, readBuffer);
        } catch (UncheckedIOException e) {
            LOGGER.warn("cannot read chunkIndex={} of epoch={}: {}", nextIndex, getEpoch(), e.toString());
            return false;
        }
    }

    private @Nullable ExpandableArrayBuffer fetchChunk(ChunkDescriptor chunk) {
        fetcher.requestChunks(nextIndex, nextIndex + (isDownload ? WINDOW_CHUNKS : 1));
        ExpandableArrayBuffer content = writePacer.isReady() ? fetcher.pollChunk(nextIndex) : null;
        if (content != null) {
            writePacer.consumeBytes(chunk.length());
            io.writeBytes(file, chunk.fileOffset(), content.byteArray(), chunk.length());
            fetchedCount++;
        }
        return content;
    }
}
