package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.StateDecoder;
import com.lucerna.exchange.volume.VolumeFile;
import java.util.function.Supplier;
import org.agrona.ExpandableArrayBuffer;

/** Where the chunks of one load go: a chunk file, and the engine that is being rebuilt. */
final class LoadTarget implements AutoCloseable {
    private final BlockIo io;
    private final VolumeFile file;
    private final StateDecoder decoder;
    private final Pacer writePacer;
    private int loadedCount;

    /** Takes ownership of {@code file}. */
    LoadTarget(BlockIo io, VolumeFile file, Pacer writePacer, Supplier<EngineRestorer> restorerFactory) {
        this.io = io;
        this.file = file;
        this.writePacer = writePacer;
        try {
            decoder = new StateDecoder(restorerFactory.get());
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
