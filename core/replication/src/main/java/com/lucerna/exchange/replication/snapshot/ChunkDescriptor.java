package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MerkleDomain;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** The length and Merkle leaf hash of one chunk, and its offset in the chunk file. */
public record ChunkDescriptor(long fileOffset, int length, Digest hash) {
    public ChunkDescriptor {
        ConfigChecks.checkRange("chunk length", length, 1, FrozenState.MAX_CHUNK_LENGTH);
    }

    /** Describes the chunk that follows {@code previousChunks}; each chunk starts at a multiple of the block size. */
    public static ChunkDescriptor describeNext(List<ChunkDescriptor> previousChunks, int length, Digest hash) {
        return new ChunkDescriptor(
                previousChunks.isEmpty() ? 0 : previousChunks.getLast().getEndOffset(), length, hash);
    }

    public static Digest hashChunk(ExpandableArrayBuffer chunk, int length) {
        return MerkleDomain.STATE.hashLeaf(ByteBuffer.wrap(chunk.byteArray(), 0, length));
    }

    long getEndOffset() {
        return fileOffset + Volume.alignUp(length);
    }

    /** Returns whether {@code chunk} starts with this chunk's bytes. */
    public boolean verifyChunk(ExpandableArrayBuffer chunk) {
        return hashChunk(chunk, length).equals(hash);
    }
}
