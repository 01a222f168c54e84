package com.lucerna.exchange.operator.snapshot;

import com.lucerna.exchange.operator.service.LogAddress;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.storage.VolumeFile;
import org.agrona.ExpandableArrayBuffer;

/** Where the chunks of one load go: a chunk file, and the engine that is being rebuilt. */
final class LoadTarget implements AutoCloseable {
    private final BlockIo io;
    private final VolumeFile file;
    private final StateDecoder decoder;
    private final Pacer writePacer;
    private int loadedCount;

    /** Takes ownership of {@code file}. */
    LoadTarget(SnapshotContext context, BlockIo io, VolumeFile file, int rulesVersion) {
        this.io = io;
        this.file = file;
        writePacer = new Pacer(context.clock(), context.settings().downloadMibPerSecond() * Pacer.BYTES_PER_MIB);
        try {
            decoder = new StateDecoder(context.restorerFactory().apply(rulesVersion));
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    int getLoadedCount() {
        return loadedCount;
    }

    boolean readVerifiedChunk(ChunkDescriptor chunk, ExpandableArrayBuffer content) {
        return io.readVerifiedChunk(file, chunk, content);
    }

    boolean isWriteDue() {
        return writePacer.isReady();
    }

    /** The chunk is durable only after {@link #syncFile}: a sync for each block would delay the log's syncs. */
    void writeChunk(ChunkDescriptor chunk, ExpandableArrayBuffer content) {
        writePacer.consumeBytes(chunk.length());
        for (int offset = 0; offset < chunk.length(); ) {
            offset += io.writeChunkBlock(file, chunk, content.byteArray(), offset);
        }
    }

    void decodeChunk(ChunkDescriptor chunk, ExpandableArrayBuffer content) {
        decoder.addChunk(content, chunk.length());
        loadedCount++;
    }

    void syncFile(long sizeBytes) {
        file.truncate(sizeBytes);
    }

    RestoredEpoch finishRestore(LogAddress address) {
        return decoder.finishRestore(address);
    }

    @Override
    public void close() {
        decoder.close();
        file.close();
    }
}
