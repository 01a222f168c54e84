package com.lucerna.exchange.archive.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.MerkleDomain;
import com.lucerna.exchange.checkpoint.MerkleTree;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.SnapshotHeader;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotCatalogTest {
    private static final long TIME_MS = 1_800_000_000_000L;

    @TempDir
    Path directory;

    /** The retention deletes the log before the position of a snapshot whose time has expired. */
    @Test
    void listsNoSnapshotWithADamagedTimeOrPosition() throws IOException {
        ArchivedSnapshot original = writeSnapshot();
        assertThat(original.timeMs()).isEqualTo(TIME_MS);
        byte[] bytes = Files.readAllBytes(original.file());

        for (int index = 0; index < bytes.length; index++) {
            for (int mask : List.of(0x01, 0x80)) {
                byte[] damaged = bytes.clone();
                damaged[index] ^= (byte) mask;
                Files.write(original.file(), damaged);

                var catalog = new SnapshotCatalog(directory);

                assertThat(catalog.listSnapshots())
                        .as("index=%d mask=%d", index, mask)
                        .isEqualTo(catalog.listDefects().isEmpty() ? List.of(original) : List.of());
            }
        }
    }

    @Test
    void keepsTheFileOfEachAbandonedSnapshotOfAReusedEpoch() throws IOException {
        for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
            ArchivedSnapshot snapshot = writeSnapshot();
            byte[] expectedBytes = Files.readAllBytes(snapshot.file());
            var catalog = new SnapshotCatalog(directory);
            catalog.abandonSnapshots(snapshot.getPosition() + 1);
            assertThat(catalog.listSnapshots()).containsExactly(snapshot);

            catalog.abandonSnapshots(snapshot.getPosition());

            assertThat(catalog.listSnapshots()).isEmpty();
            assertThat(catalog.loadState(snapshot)).isEmpty();
            assertThat(catalog.listDefects()).isEmpty();
            assertThat(new SnapshotCatalog(directory).listSnapshots()).isEmpty();
            assertThat(directory.resolve("abandoned").toFile().listFiles())
                    .hasSize(restoreCount)
                    .allSatisfy(file -> assertThat(file).hasBinaryContent(expectedBytes));
        }
    }

    private ArchivedSnapshot writeSnapshot() throws IOException {
        var entry = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        LogEntry.putHeader(entry, 0, EntryKind.EPOCH_END, 1, 1, TIME_MS);
        ClusterState state = ClusterState.createGenesis(1, 2);
        state.applyEntry(new LogEntry().wrap(entry, 0, LogEntry.HEADER_BYTES));
        byte[] chunkBytes = new ClusterChunk(state, new byte[OutputChain.HASH_BYTES]).encode();
        var chunk = new ExpandableArrayBuffer();
        chunk.putBytes(0, chunkBytes);
        Digest hash = ChunkDescriptor.hashChunk(chunk, chunkBytes.length);
        Digest stateDigest = new MerkleTree(MerkleDomain.STATE, List.of(hash)).getRoot();
        var checkpoint = new Checkpoint("test", 1, 1, 1, 2, hash, stateDigest, hash, 0, 0);
        var manifest = new SnapshotManifest(
                new SnapshotHeader(checkpoint, new LogAddress(1, 1, 1)),
                List.of(new ChunkDescriptor(0, chunkBytes.length, hash)));
        var catalog = new SnapshotCatalog(directory);
        try (var writer = new SnapshotWriter(catalog, new CheckpointCertificate(checkpoint, List.of()))) {
            writer.addChunk(manifest, 0, chunk);
        }
        return catalog.listSnapshots().getFirst();
    }
}
