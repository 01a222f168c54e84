package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.ExpandableArrayBuffer;

/**
 * The names and formats of the files on a snapshot volume. Every file except the chunks and the leaves is replaced atomically and ends
 * with the SHA-256 of its content. Not thread-safe.
 */
public final class SnapshotFiles {
    public static final String CHUNKS = ".chunks";
    public static final String MANIFEST = ".manifest";
    public static final String CERTIFICATE = ".certificate";
    public static final String LEAVES = ".leaves";
    /** The leaves of the latest registered checkpoint, for a registry that loses them. */
    public static final String REGISTERED_LEAVES_NAME = "registered" + LEAVES;

    private static final String TEMPORARY_NAME = "temporary";
    private static final Pattern EPOCH_FILE_NAME = Pattern.compile("epoch-([0-9]{10,18})(\\.[a-z]+)");

    private final Volume volume;
    private final BlockIo io;

    public SnapshotFiles(Volume volume, BlockIo io) {
        this.volume = volume;
        this.io = io;
    }

    public static String getBaseName(long epoch) {
        return String.format(Locale.ROOT, "epoch-%010d", epoch);
    }

    public NavigableSet<Long> listEpochs(String extension) {
        return volume.listNames().stream()
                .map(EPOCH_FILE_NAME::matcher)
                .filter(matcher -> matcher.matches() && matcher.group(2).equals(extension))
                .map(matcher -> Long.valueOf(matcher.group(1)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns nothing for a damaged file, and throws {@link IllegalArgumentException} for an unknown version. */
    public Optional<SnapshotManifest> readManifest(String baseName) {
        return readChecksummed(baseName + MANIFEST).map(SnapshotManifest::readFrom);
    }

    /** As {@link #readManifest}, and returns nothing after an I/O error too, which the store reports when it opens. */
    public Optional<SnapshotManifest> findReadableManifest(long epoch) {
        try {
            return readManifest(getBaseName(epoch));
        } catch (UncheckedIOException e) {
            return Optional.empty();
        }
    }

    /** Throws a {@link UserInputException} that names a manifest of another exchange. */
    public void checkExchangeId(String exchangeId) {
        for (long epoch : listEpochs(MANIFEST)) {
            String actualId = findReadableManifest(epoch)
                    .map(manifest -> manifest.getCheckpoint().exchangeId())
                    .orElse(exchangeId);
            if (!actualId.equals(exchangeId)) {
                throw new UserInputException(
                        volume + "/" + getBaseName(epoch) + MANIFEST + " belongs to exchangeId=" + actualId);
            }
        }
    }

    public void writeManifest(String baseName, SnapshotManifest manifest) {
        writeChecksummed(baseName + MANIFEST, manifest::writeTo);
    }

    public Optional<CheckpointCertificate> readCertificate(long epoch) {
        return readChecksummed(getBaseName(epoch) + CERTIFICATE).map(CheckpointCertificate::readFrom);
    }

    public void writeCertificate(CheckpointCertificate certificate) {
        writeChecksummed(getBaseName(certificate.checkpoint().epoch()) + CERTIFICATE, certificate::writeTo);
    }

    public void writeChunk(VolumeFile file, ChunkDescriptor chunk, ExpandableArrayBuffer source) {
        io.writeBytes(file, chunk.fileOffset(), source.byteArray(), chunk.length());
    }

    /** Opens the file for a {@link LeavesReader}. */
    public VolumeFile openLeaves(long epoch) {
        return volume.open(getBaseName(epoch) + LEAVES);
    }

    public Optional<VolumeFile> openRegisteredLeaves() {
        return Optional.of(REGISTERED_LEAVES_NAME)
                .filter(volume.listNames()::contains)
                .map(volume::open);
    }

    public void writeAtomically(String name, byte[] content) {
        try (VolumeFile file = volume.create(TEMPORARY_NAME)) {
            io.writeBytes(file, 0, content, content.length);
            file.truncate(content.length);
        }
        volume.rename(TEMPORARY_NAME, name);
    }

    private void writeChecksummed(String name, Consumer<CanonicalWriter> contentWriter) {
        var writer = new CanonicalWriter();
        contentWriter.accept(writer);
        writeAtomically(
                name, writer.writeFixed(Digest.computeSha256(writer.toBytes())).toBytes());
    }

    private Optional<CanonicalReader> readChecksummed(String name) {
        try (VolumeFile file = volume.open(name)) {
            int length = Math.toIntExact(file.getSizeBytes());
            var buffer = new ExpandableArrayBuffer(length);
            if (length < Digest.LENGTH_BYTES || !io.readBytes(file, 0, length, buffer)) {
                return Optional.empty();
            }
            return verifyChecksum(Arrays.copyOf(buffer.byteArray(), length));
        }
    }

    /** Returns a reader of the content of {@code fileBytes}, if its SHA-256 follows it. */
    static Optional<CanonicalReader> verifyChecksum(byte[] fileBytes) {
        byte[] content = Arrays.copyOf(fileBytes, fileBytes.length - Digest.LENGTH_BYTES);
        var checksum = new Digest(Arrays.copyOfRange(fileBytes, content.length, fileBytes.length));
        return checksum.equals(Digest.computeSha256(content))
                ? Optional.of(new CanonicalReader(content))
                : Optional.empty();
    }
}
