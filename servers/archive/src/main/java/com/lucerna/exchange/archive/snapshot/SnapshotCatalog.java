package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.archive.log.DamagedArchiveException;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The snapshots in an archive's directory, by input position. Thread-safe. */
public final class SnapshotCatalog {
    private final Path directory;
    private final NavigableMap<Long, ArchivedSnapshot> snapshots = new ConcurrentSkipListMap<>();
    private final List<Path> unreadFiles = new CopyOnWriteArrayList<>();
    private final List<String> defects = new CopyOnWriteArrayList<>();

    /** Reads the headers. It changes no file. */
    public SnapshotCatalog(Path directory) {
        this.directory = directory;
        try (Stream<Path> files = Files.list(directory)) {
            files.filter(file -> file.toString().endsWith(ArchivedSnapshot.EXTENSION))
                    .forEach(this::addFile);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list directory=" + directory, e);
        }
    }

    /** Returns the snapshots, the oldest first. */
    public List<ArchivedSnapshot> listSnapshots() {
        return List.copyOf(snapshots.values());
    }

    /** Returns a description of each file that was found damaged. */
    public List<String> listDefects() {
        return List.copyOf(defects);
    }

    /** Loads a snapshot. If it is damaged, the catalog stops listing it, and its file stays. */
    public Optional<RestoredEpoch> loadState(ArchivedSnapshot snapshot) {
        try {
            return Optional.of(snapshot.loadState());
        } catch (DamagedArchiveException e) {
            // The file of a snapshot that another thread has removed is missing, which is no defect.
            if (snapshots.remove(snapshot.getPosition(), snapshot)) {
                defects.add(String.valueOf(e.getMessage()));
            }
            return Optional.empty();
        }
    }

    Path getDirectory() {
        return directory;
    }

    Optional<ArchivedSnapshot> findEarliest(long minPosition, long maxPosition) {
        return Optional.ofNullable(snapshots.ceilingEntry(minPosition))
                .map(Map.Entry::getValue)
                .filter(snapshot -> snapshot.getPosition() <= maxPosition);
    }

    /** Renames and lists a complete file whose content is durable. */
    void installFile(Path temporaryFile, long epoch) throws IOException {
        Path file = directory.resolve(SnapshotFiles.getBaseName(epoch) + ArchivedSnapshot.EXTENSION);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(directory);
        addFile(file);
    }

    void addFile(Path file) {
        try {
            ArchivedSnapshot snapshot = ArchivedSnapshot.readHeader(file);
            snapshots.put(snapshot.getPosition(), snapshot);
        } catch (DamagedArchiveException e) {
            defects.add(String.valueOf(e.getMessage()));
        } catch (UncheckedIOException _) {
            unreadFiles.add(file);
        }
    }

    /** Repeats the reads of headers that ended in an I/O error, and throws if one does so again. */
    public synchronized void addUnreadFiles() throws IOException {
        for (Path file : List.copyOf(unreadFiles)) {
            unreadFiles.remove(file);
            addFile(file);
        }
        if (!unreadFiles.isEmpty()) {
            throw new IOException("reading files=" + unreadFiles + " fails");
        }
    }

    /**
     * Moves the snapshots from {@code firstPosition} on to the subdirectory {@code abandoned}. It can be repeated after a crash.
     *
     * @throws UncheckedIOException also if a header cannot be read, since that snapshot's position is unknown
     */
    public synchronized void abandonSnapshots(long firstPosition) {
        try {
            addUnreadFiles();
            // This catalog no longer lists a file with a damaged chunk, but the next process would.
            var stored = new SnapshotCatalog(directory);
            stored.addUnreadFiles();
            snapshots.tailMap(firstPosition).clear();
            for (ArchivedSnapshot snapshot :
                    stored.snapshots.tailMap(firstPosition).values()) {
                moveToAbandoned(snapshot.file());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot abandon the snapshots from position=" + firstPosition + ": " + e, e);
        }
    }

    private void moveToAbandoned(Path file) throws IOException {
        Path targetDirectory = Files.createDirectories(directory.resolve("abandoned"));
        DurableFiles.syncDirectory(directory);
        Files.move(
                file,
                Files.createTempFile(targetDirectory, file.getFileName() + "-", ""),
                StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(targetDirectory);
        DurableFiles.syncDirectory(directory);
    }

    synchronized void deleteSnapshot(ArchivedSnapshot snapshot) {
        snapshots.remove(snapshot.getPosition());
        DurableFiles.deleteFile(snapshot.file());
    }
}
