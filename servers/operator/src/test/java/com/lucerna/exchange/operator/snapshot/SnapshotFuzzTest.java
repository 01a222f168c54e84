package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.fuzzing.Mutator;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LeavesReader;
import com.lucerna.exchange.replication.snapshot.LeavesWriter;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SnapshotFuzzTest {
    private static final int ROUND_COUNT = 1_000;
    private static final String BASE_NAME = SnapshotFiles.getBaseName(0);
    private static final ClusterChunk CLUSTER = ClusterChunk.createGenesis(1, 1);

    private final Mutator mutator = new Mutator(1);
    private final MemoryVolume volume = new MemoryVolume(1 << 20);
    private final SnapshotFiles files = new SnapshotFiles(volume, new BlockIo(4));
    private final LeavesWriter leavesWriter =
            new LeavesWriter(volume.create(BASE_NAME + SnapshotFiles.LEAVES), new BlockIo(4));
    private final StateEncoder.EncodedState state = encodeState();
    private final SnapshotManifest manifest = state.manifest();

    @Test
    void everyMutatedFileIsReportedAsDamaged() {
        files.writeManifest(BASE_NAME, manifest);
        files.writeCertificate(new CheckpointCertificate(manifest.getCheckpoint(), List.of()));
        leavesWriter.finishFile(state.leafPages());

        readMutants(SnapshotFiles.MANIFEST, () -> files.readManifest(BASE_NAME));
        readMutants(SnapshotFiles.CERTIFICATE, () -> files.readCertificate(0));
        readMutants(
                SnapshotFiles.LEAVES,
                () -> LeavesReader.openReader(files.openLeaves(0)).flatMap(reader -> reader.readPages(0, 1)));
    }

    /** A manifest from a peer has no checksum. */
    @Test
    void mutatedManifestIsRejectedOrHasTheSignedChunkHashes() {
        var writer = new CanonicalWriter();
        manifest.writeTo(writer);
        int rejectedCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            try {
                assertThat(SnapshotManifest.readFrom(new CanonicalReader(mutator.mutateBytes(writer.toBytes())))
                                .chunks())
                        .map(ChunkDescriptor::hash)
                        .isEqualTo(manifest.chunks().stream()
                                .map(ChunkDescriptor::hash)
                                .toList());
            } catch (IllegalArgumentException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(ROUND_COUNT / 2);
    }

    @Test
    void mutatedClusterChunkIsRejectedOrDecodedWithoutLoss() {
        int rejectedCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            byte[] mutant = mutator.mutateBytes(CLUSTER.encode());
            try {
                assertThat(ClusterChunk.decode(new UnsafeBuffer(mutant), 0, mutant.length)
                                .encode())
                        .isEqualTo(mutant);
            } catch (StateFormatException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(ROUND_COUNT / 10);
    }

    private void readMutants(String extension, Supplier<Optional<?>> reader) {
        assertThat(reader.get()).isPresent();
        VolumeFile file = volume.open(BASE_NAME + extension);
        ByteBuffer content = ByteBuffer.allocate((int) file.getSizeBytes());
        file.read(0, content);
        for (int round = 0; round < ROUND_COUNT; round++) {
            files.writeAtomically(BASE_NAME + extension, mutator.mutateBytes(content.array()));
            assertThat(reader.get())
                    .as("extension=%s round=%d", extension, round)
                    .isEmpty();
        }
    }

    private StateEncoder.EncodedState encodeState() {
        var encoder = new StateEncoder(
                new FrozenEpoch(new LogAddress(1, 1, 1), CLUSTER, new SyntheticState(1, 1, List.of())),
                leavesWriter::appendPage);
        var buffer = new ExpandableArrayBuffer();
        for (int index = 0; index <= SyntheticState.CHUNK_COUNT; index++) {
            encoder.encodeNextChunk(buffer);
        }
        return encoder.finishEncoding("test");
    }
}
