package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MerkleDomain;
import com.lucerna.exchange.checkpoint.MerkleTree;
import java.util.ArrayList;
import java.util.List;

/** The table of contents of a snapshot. The Merkle root of {@code chunks} is always the checkpoint's state digest. */
public record SnapshotManifest(SnapshotHeader header, List<ChunkDescriptor> chunks) {
    private static final String TAG = "lucerna.snapshot.v1";

    public SnapshotManifest {
        chunks = List.copyOf(chunks);
        if (chunks.isEmpty()
                || !computeStateDigest(chunks).equals(header.checkpoint().stateDigest())) {
            throw new IllegalArgumentException(
                    "the chunks of epoch=" + header.getEpoch() + " do not have its state digest");
        }
    }

    static Digest computeStateDigest(List<ChunkDescriptor> chunks) {
        return new MerkleTree(
                        MerkleDomain.STATE,
                        chunks.stream().map(ChunkDescriptor::hash).toList())
                .getRoot();
    }

    public static SnapshotManifest readFrom(CanonicalReader reader) {
        reader.readTag(TAG);
        SnapshotHeader header = SnapshotHeader.readFrom(reader);
        List<ChunkDescriptor> chunks = new ArrayList<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            chunks.add(ChunkDescriptor.describeNext(chunks, reader.readInt(), reader.readDigest()));
        }
        return new SnapshotManifest(header, chunks);
    }

    public void writeTo(CanonicalWriter writer) {
        header.writeTo(writer.writeString(TAG));
        writer.writeList(
                chunks, (chunk, output) -> output.writeInt(chunk.length()).writeFixed(chunk.hash()));
    }

    public Checkpoint getCheckpoint() {
        return header.checkpoint();
    }

    public long getEpoch() {
        return header.getEpoch();
    }

    public long getFileBytes() {
        return chunks.getLast().getEndOffset();
    }
}
