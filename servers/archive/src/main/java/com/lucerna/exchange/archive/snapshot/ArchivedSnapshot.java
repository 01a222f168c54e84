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
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.snapshot.format.ChunkDescriptor;
import com.lucerna.exchange.operator.snapshot.format.SnapshotManifest;
import com.lucerna.exchange.operator.snapshot.format.StateDecoder;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.agrona.ExpandableArrayBuffer;

/**
 * A snapshot file: an int32 length, a header with the certificate and the log time, an int32 length, the manifest, and
 * one Zstandard stream of all chunks.
 */
public record ArchivedSnapshot(Path file, CheckpointCertificate certificate, long timeMs) {
    static final String EXTENSION = ".snapshot";

    private static final String TAG = "lucerna.archived-snapshot.v1";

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

    static ArchivedSnapshot readHeader(Path file) {
        try (var input = new DataInputStream(Files.newInputStream(file))) {
            CanonicalReader header = readSection(input);
            header.readTag(TAG);
            return new ArchivedSnapshot(file, CheckpointCertificate.readFrom(header), header.readLong());
        } catch (EOFException | ZstdIOException | NoSuchFileException | IllegalArgumentException e) {
            throw new DamagedArchiveException(file, e.toString());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=" + file, e);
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
        try (var input = new DataInputStream(Files.newInputStream(file));
                var chunks = new ZstdInputStreamNoFinalizer(input);
                var decoder = new StateDecoder(Engines.startRestore(
                        OperatorNode.SIGNATURE_VERIFIER, getCheckpoint().rulesVersion()))) {
            readSection(input);
            SnapshotManifest manifest = SnapshotManifest.readFrom(readSection(input));
            if (!manifest.getCheckpoint().equals(getCheckpoint())) {
                throw new DamagedArchiveException(file, "its manifest and its certificate differ");
            }
            var buffer = new ExpandableArrayBuffer(FrozenState.MAX_CHUNK_LENGTH);
            for (ChunkDescriptor chunk : manifest.chunks()) {
                if (chunks.readNBytes(buffer.byteArray(), 0, chunk.length()) < chunk.length()
                        || !chunk.verifyChunk(buffer)) {
                    throw new DamagedArchiveException(file, "the chunk with hash=" + chunk.hash() + " is invalid");
                }
                decoder.addChunk(buffer, chunk.length());
            }
            return decoder.finishRestore(manifest.header().address());
        } catch (EOFException | ZstdIOException | NoSuchFileException | IllegalArgumentException e) {
            throw new DamagedArchiveException(file, e.toString());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read file=" + file, e);
        }
    }
}
