package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MerkleDomain;
import com.lucerna.exchange.checkpoint.MerkleTree;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents of a snapshot. The checkpoint's state digest always follows from {@code chunks} and {@code balanceRoot}.
 *
 * @param balanceRoot the root of the {@link BalanceTree}, or null before rules version 5
 */
public record SnapshotManifest(
        SnapshotHeader header,
        List<ChunkDescriptor> chunks,
        @Nullable Digest balanceRoot) {
    private static final String TAG = "lucerna.snapshot.v1";
    private static final String BALANCE_TAG = "lucerna.snapshot.v2";

    public SnapshotManifest {
        chunks = List.copyOf(chunks);
        if (chunks.isEmpty()
                || !computeStateDigest(chunks, balanceRoot)
                        .equals(header.checkpoint().stateDigest())) {
            throw new IllegalArgumentException(
                    "the chunks of epoch=" + header.getEpoch() + " do not have its state digest");
        }
    }

    public SnapshotManifest(SnapshotHeader header, List<ChunkDescriptor> chunks) {
        this(header, chunks, null);
    }

    static Digest computeStateDigest(List<ChunkDescriptor> chunks, @Nullable Digest balanceRoot) {
        return balanceRoot == null
                ? computeChunksRoot(chunks)
                : BalanceTree.computeStateDigest(computeChunksRoot(chunks), balanceRoot);
    }

    static Digest computeChunksRoot(List<ChunkDescriptor> chunks) {
        return new MerkleTree(
                        MerkleDomain.STATE,
                        chunks.stream().map(ChunkDescriptor::hash).toList())
                .getRoot();
    }

    public static SnapshotManifest readFrom(CanonicalReader reader) {
        boolean hasBalances = reader.readTag(TAG, BALANCE_TAG).equals(BALANCE_TAG);
        SnapshotHeader header = SnapshotHeader.readFrom(reader);
        List<ChunkDescriptor> chunks = new ArrayList<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            chunks.add(ChunkDescriptor.describeNext(chunks, reader.readInt(), reader.readDigest()));
        }
        return new SnapshotManifest(header, chunks, hasBalances ? reader.readDigest() : null);
    }

    public void writeTo(CanonicalWriter writer) {
        header.writeTo(writer.writeString(balanceRoot == null ? TAG : BALANCE_TAG));
        writer.writeList(
                chunks, (chunk, output) -> output.writeInt(chunk.length()).writeFixed(chunk.hash()));
        if (balanceRoot != null) {
            writer.writeFixed(balanceRoot);
        }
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
