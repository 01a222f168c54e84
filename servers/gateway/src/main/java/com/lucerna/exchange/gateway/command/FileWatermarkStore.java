package com.lucerna.exchange.gateway.command;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Saves into shared memory, which the kernel keeps when the process ends, and which never waits for a disk. A background
 * thread calls {@link #writeFile()} for the case of a power loss. Each start has its own memory file, and the data
 * directory names it, so an emptied or copied directory never picks up another's.
 */
final class FileWatermarkStore implements WatermarkStore, AutoCloseable {
    /** The contents of {@code watermark.json}. */
    record Saved(int formatVersion, Watermark released) {
        Saved {
            checkRange("format_version", formatVersion, 1, StateFile.FORMAT_VERSION);
        }
    }

    /** The contents of {@code witness.json}. {@code memoryId} is part of the name of the last start's memory file. */
    record SavedGenerations(int formatVersion, long memoryId, List<GenerationRecord> generations) {
        SavedGenerations {
            checkRange("format_version", formatVersion, 1, StateFile.FORMAT_VERSION);
        }
    }

    private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

    /** The first page has a record for each shard, and the second one for each of the latest generations. */
    private static final int PAGE_BYTES = 4096;

    private final StateFile<Saved> file;
    private final StateFile<SavedGenerations> generationFile;
    private final String memoryPrefix;
    private final long memoryId = new SecureRandom().nextLong(Long.MAX_VALUE);
    private final List<MappedRecord> shardRecords;
    private final List<MappedRecord> generationRecords;
    private final Watermark initialWatermark;
    private int writerCount;

    FileWatermarkStore(Path dataDirectory) throws IOException {
        file = new StateFile<>(dataDirectory.resolve("watermark.json"), Saved.class);
        generationFile = new StateFile<>(dataDirectory.resolve("witness.json"), SavedGenerations.class);
        memoryPrefix = "lucerna-witness-v1-%08x-"
                .formatted(dataDirectory.toRealPath().toString().hashCode());
        SavedGenerations saved = generationFile.load().orElse(new SavedGenerations(1, 0, List.of()));
        Path previousFile = getMemoryFile(saved.memoryId());
        ByteBuffer memory = mapNewFile(getMemoryFile(memoryId));
        FileOwners.copyOwner(dataDirectory, getMemoryFile(memoryId));
        if (Files.exists(previousFile)) {
            memory.put(0, Arrays.copyOf(Files.readAllBytes(previousFile), 2 * PAGE_BYTES));
        }
        shardRecords = listRecords(memory, 0, Limits.MAX_SHARDS_PER_GATEWAY);
        generationRecords = listRecords(memory, PAGE_BYTES, PAGE_BYTES / MappedRecord.BYTES);
        Optional<Watermark> restored =
                RestoredGateway.findMarker(dataDirectory).map(marker -> new Watermark(marker.generation(), 0, 0, 0));
        initialWatermark =
                findHighest(file.load().map(Saved::released).or(() -> restored).orElse(Watermark.NONE));
        saved.generations().forEach(this::saveGeneration);
        // The copy that a record's first write replaces may be its later one.
        writeFile();
        if (generationFile.isSaved()) {
            Files.deleteIfExists(previousFile);
        } else if (saved.memoryId() != 0) {
            linkMemoryFile(previousFile);
        } else {
            Files.delete(getMemoryFile());
            throw new UserInputException("cannot create witness.json in " + dataDirectory
                    + ", without which a restart would forget what this gateway has released");
        }
        if (restored.isPresent() && file.isSaved()) {
            RestoredGateway.deleteMarker(dataDirectory);
        }
    }

    /** The data directory may still name {@code previousFile}, so the next start must find this start's memory there too. */
    private void linkMemoryFile(Path previousFile) throws IOException {
        Path temporaryFile = Files.createLink(Path.of(getMemoryFile() + ".tmp"), getMemoryFile());
        Files.move(temporaryFile, previousFile, StandardCopyOption.ATOMIC_MOVE);
    }

    Path getMemoryFile() {
        return getMemoryFile(memoryId);
    }

    private Path getMemoryFile(long id) {
        return MEMORY_DIRECTORY.resolve(memoryPrefix + id);
    }

    private static ByteBuffer mapNewFile(Path path) throws IOException {
        Files.createFile(path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        // A write to a mapped hole fails without a usable error when the file system is full.
        Files.write(path, new byte[2 * PAGE_BYTES]);
        try (var channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, 2 * PAGE_BYTES);
        }
    }

    private static List<MappedRecord> listRecords(ByteBuffer memory, int offset, int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(index -> new MappedRecord(memory, offset + index * MappedRecord.BYTES))
                .toList();
    }

    @Override
    public Watermark load() {
        return findHighest(initialWatermark);
    }

    private Watermark findHighest(Watermark minimum) {
        return shardRecords.stream()
                .flatMap(record -> record.readCopies().stream())
                .map(values -> new Watermark((int) values[0], values[1], values[2], values[3]))
                .reduce(minimum, (highest, next) -> next.isAfter(highest) ? next : highest);
    }

    @Override
    public synchronized Writer createWriter() {
        return shardRecords.get(writerCount++)::writeValues;
    }

    @Override
    public synchronized List<GenerationRecord> loadGenerations() {
        return generationRecords.stream()
                .flatMap(record -> readGeneration(record).stream())
                .toList();
    }

    private static Optional<GenerationRecord> readGeneration(MappedRecord record) {
        return record.readCopies().stream()
                .map(values -> new GenerationRecord((int) values[0], values[1], values[2], values[3]))
                .reduce(FileWatermarkStore::mergeGenerations);
    }

    private static GenerationRecord mergeGenerations(GenerationRecord first, GenerationRecord second) {
        if (first.generation() == second.generation()) {
            return first.mergeWith(second);
        }
        return first.generation() > second.generation() ? first : second;
    }

    @Override
    public synchronized void saveGeneration(GenerationRecord record) {
        MappedRecord target = generationRecords.get(Math.floorMod(record.generation(), generationRecords.size()));
        GenerationRecord merged =
                mergeGenerations(record, readGeneration(target).orElse(record));
        // Both copies, so that the next start may replace either first.
        for (int copyIndex = 0; copyIndex < 2; copyIndex++) {
            target.writeValues(merged.generation(), merged.adoptedTerm(), merged.term(), merged.logIndex());
        }
    }

    void writeFile() {
        file.saveIfChanged(new Saved(StateFile.FORMAT_VERSION, load()));
        generationFile.saveIfChanged(new SavedGenerations(StateFile.FORMAT_VERSION, memoryId, loadGenerations()));
    }

    /** Call it after the shards have stopped. */
    @Override
    public void close() throws IOException {
        writeFile();
        if (file.isSaved() && generationFile.isSaved()) {
            Files.deleteIfExists(getMemoryFile());
        }
    }
}
