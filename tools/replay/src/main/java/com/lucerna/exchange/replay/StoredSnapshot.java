package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.ChunkReader;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateDecoder;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.agrona.ExpandableArrayBuffer;
import org.slf4j.LoggerFactory;

/** A snapshot's files, read offline. */
record StoredSnapshot(Path directory, String baseName, SnapshotManifest manifest) {
    /** Returns the snapshots with a valid manifest in {@code directory}, evidence included, the oldest first. */
    static List<StoredSnapshot> listSnapshots(Path directory) {
        return listManifestFiles(directory).stream()
                .flatMap(file -> findSnapshot(file).stream())
                .sorted(Comparator.comparingLong(StoredSnapshot::getEpoch))
                .toList();
    }

    static List<Path> listManifestFiles(Path directory) {
        return new DirectVolume(directory)
                .listNames().stream()
                        .filter(name -> name.endsWith(SnapshotFiles.MANIFEST))
                        .map(directory::resolve)
                        .toList();
    }

    /** Returns nothing if {@code manifestFile} fails its checksum. */
    static Optional<StoredSnapshot> findSnapshot(Path manifestFile) {
        Path directory = Objects.requireNonNull(manifestFile.toAbsolutePath().getParent());
        String fileName = manifestFile.getFileName().toString();
        String baseName = fileName.substring(0, fileName.length() - SnapshotFiles.MANIFEST.length());
        return new SnapshotFiles(new DirectVolume(directory), DataLocation.createBlockIo())
                .readManifest(baseName)
                .map(manifest -> new StoredSnapshot(directory, baseName, manifest));
    }

    long getEpoch() {
        return manifest.getEpoch();
    }

    /** Returns whether the operator rejected this snapshot and kept it for diagnosis. */
    boolean isEvidence() {
        return !baseName.equals(SnapshotFiles.getBaseName(getEpoch()));
    }

    /** Reads and verifies {@code chunks} of the manifest. The buffer is valid only during each call of the consumer. */
    void readChunks(List<ChunkDescriptor> chunks, BiConsumer<ChunkDescriptor, ExpandableArrayBuffer> consumer) {
        ChunkReader.readChunks(new DirectVolume(directory), baseName + SnapshotFiles.CHUNKS, chunks, consumer);
    }

    /** Returns whether every chunk is readable and has its hash, and logs the reason if not. */
    boolean verifyChunks() {
        try {
            readChunks(manifest.chunks(), (_, _) -> {});
            return true;
        } catch (UserInputException | UncheckedIOException e) {
            LoggerFactory.getLogger(StoredSnapshot.class)
                    .warn("skipping the snapshot of epoch={}: {}", getEpoch(), e.getMessage());
            return false;
        }
    }

    RestoredEpoch loadState() {
        try (var decoder = new StateDecoder(Engines.startRestore(
                OperatorNode.SIGNATURE_VERIFIER, manifest.getCheckpoint().rulesVersion()))) {
            readChunks(manifest.chunks(), (chunk, buffer) -> decoder.addChunk(buffer, chunk.length()));
            return decoder.finishRestore(manifest.header().address());
        }
    }

    void copySnapshot(Path targetDirectory) {
        var volume = new DirectVolume(targetDirectory);
        var files = new SnapshotFiles(volume, DataLocation.createBlockIo());
        try (VolumeFile file = volume.create(baseName + SnapshotFiles.CHUNKS)) {
            readChunks(manifest.chunks(), (chunk, buffer) -> files.writeChunk(file, chunk, buffer));
        }
        files.writeManifest(baseName, manifest);
    }
}
