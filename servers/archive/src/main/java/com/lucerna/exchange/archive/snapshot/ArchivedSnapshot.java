package com.lucerna.exchange.archive.snapshot;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.lucerna.exchange.archive.log.DamagedArchiveException;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateDecoder;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.agrona.ExpandableArrayBuffer;

/**
 * A snapshot file: an int32 length, a header with the certificate and the log time, an int32 length, the manifest, and
 * one Zstandard stream of all chunks.
 *
 * @param adoptingGeneration see {@link ClusterState#getAdoptingGeneration}
 */
public record ArchivedSnapshot(Path file, CheckpointCertificate certificate, long timeMs, int adoptingGeneration) {
    static final String EXTENSION = ".snapshot";

    private static final String TAG = "lucerna.archived-snapshot.v1";

    private interface ContentReader<T> {
        T readContent(ArchivedSnapshot snapshot, SnapshotManifest manifest, InputStream chunks) throws IOException;
    }

    static byte[] encodePrefix(CheckpointCertificate certificate, long timeMs, SnapshotManifest manifest) {
        var header = new CanonicalWriter();
        certificate.writeTo(header.writeString(TAG));
        var manifestWriter = new CanonicalWriter();
        manifest.writeTo(manifestWriter);
        byte[] headerBytes = header.writeLong(timeMs).toBytes();
        byte[] manifestBytes = manifestWriter.toBytes();
        return ByteBuffer.allocate(2 * Integer.BYTES + headerBytes.length + manifestBytes.length)
                .putInt(headerBytes.length)
                .put(headerBytes)
                .putInt(manifestBytes.length)
                .put(manifestBytes)
                .array();
    }

    /**
     * Reads the certificate and the time. The header has no checksum, and the retention deletes files by its time and
     * position, so both are compared with the manifest and the first chunk.
     */
    static ArchivedSnapshot readHeader(Path file) {
        return readFile(file, (snapshot, manifest, chunks) -> {
            ChunkDescriptor first = manifest.chunks().getFirst();
            var buffer = new ExpandableArrayBuffer(first.length());
            snapshot.readChunk(chunks, first, buffer);
            ClusterState state = ClusterChunk.decode(buffer, 0, first.length()).copyState();
            if (state.getTimeMs() != snapshot.timeMs()) {
                throw new DamagedArchiveException(file, "timeMs=" + snapshot.timeMs() + " is not that of its state");
            }
            return new ArchivedSnapshot(file, snapshot.certificate, snapshot.timeMs, state.getAdoptingGeneration());
        });
    }

    /** Like {@link #readHeader}, but it checks every chunk. */
    static ArchivedSnapshot verifyFile(Path file) {
        return readFile(file, (snapshot, manifest, chunks) -> {
            var buffer = new ExpandableArrayBuffer(FrozenState.MAX_CHUNK_LENGTH);
            for (ChunkDescriptor chunk : manifest.chunks()) {
                snapshot.readChunk(chunks, chunk, buffer);
            }
            return readHeader(file);
        });
    }

    private static <T> T readFile(Path file, ContentReader<T> reader) {
        try (var input = new DataInputStream(Files.newInputStream(file));
                var chunks = new ZstdInputStreamNoFinalizer(input)) {
            CanonicalReader header = readSection(input);
            header.readTag(TAG);
            var snapshot = new ArchivedSnapshot(file, CheckpointCertificate.readFrom(header), header.readLong(), 0);
            SnapshotManifest manifest = SnapshotManifest.readFrom(readSection(input));
            if (!manifest.getCheckpoint().equals(snapshot.getCheckpoint())) {
                throw new DamagedArchiveException(file, "its manifest and its certificate differ");
            }
            return reader.readContent(snapshot, manifest, chunks);
        } catch (EOFException | ZstdIOException | NoSuchFileException | IllegalArgumentException e) {
            throw new DamagedArchiveException(file, e.toString());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=" + file, e);
        }
    }

    private void readChunk(InputStream chunks, ChunkDescriptor chunk, ExpandableArrayBuffer target) throws IOException {
        if (chunks.readNBytes(target.byteArray(), 0, chunk.length()) < chunk.length() || !chunk.verifyChunk(target)) {
            throw new DamagedArchiveException(file, "the chunk with hash=" + chunk.hash() + " is invalid");
        }
    }

    private static CanonicalReader readSection(DataInputStream input) throws IOException {
        return new CanonicalReader(input.readNBytes(input.readInt()));
    }

    public Checkpoint getCheckpoint() {
        return certificate.checkpoint();
    }

    public long getPosition() {
        return getCheckpoint().inputPosition();
    }

    /**
     * Loads the state, and checks every chunk against the checkpoint's state digest.
     *
     * @throws DamagedArchiveException if a check fails
     */
    public RestoredEpoch loadState() {
        return readFile(file, (stored, manifest, chunks) -> {
            if (!stored.getCheckpoint().equals(getCheckpoint())) {
                throw new DamagedArchiveException(file, "its checkpoint has changed");
            }
            try (var decoder = new StateDecoder(Engines.startRestore(
                    OperatorNode.SIGNATURE_VERIFIER, getCheckpoint().rulesVersion()))) {
                var buffer = new ExpandableArrayBuffer(FrozenState.MAX_CHUNK_LENGTH);
                for (ChunkDescriptor chunk : manifest.chunks()) {
                    readChunk(chunks, chunk, buffer);
                    decoder.addChunk(buffer, chunk.length());
                }
                return decoder.finishRestore(manifest.header().address());
            }
        });
    }
}
