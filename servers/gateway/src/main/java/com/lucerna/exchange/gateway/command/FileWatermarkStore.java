package com.lucerna.exchange.gateway.command;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Saves into a mapped file, which the kernel keeps when the process ends. A background thread calls {@link #writeFile()}
 * for the case of a power loss. It copies the highest watermark to a file of its own, because a sync of the mapped page
 * would make the shards' next write to it fault.
 */
final class FileWatermarkStore implements WatermarkStore {
    /** The contents of the synced file. */
    record Saved(int formatVersion, Watermark released) {
        Saved {
            checkRange("format_version", formatVersion, 1, StateFile.FORMAT_VERSION);
        }
    }

    /** The first page has a record for each shard, and the second one for each of the latest generations. */
    private static final int PAGE_BYTES = 4096;

    private final StateFile<Saved> file;
    private final MappedByteBuffer mapping;
    private final List<MappedRecord> shardRecords;
    private final List<MappedRecord> generationRecords;
    private final Watermark initialWatermark;
    private final AtomicBoolean hasUnsyncedGeneration = new AtomicBoolean();
    private int writerCount;

    FileWatermarkStore(Path dataDirectory) throws IOException {
        file = new StateFile<>(dataDirectory.resolve("watermark.json"), Saved.class);
        mapping = mapFile(dataDirectory.resolve("witness-v1"));
        shardRecords = listRecords(0, Limits.MAX_SHARDS_PER_GATEWAY);
        generationRecords = listRecords(PAGE_BYTES, PAGE_BYTES / MappedRecord.BYTES);
        Optional<Watermark> restored =
                RestoredGateway.findMarker(dataDirectory).map(marker -> new Watermark(marker.generation(), 0, 0, 0));
        initialWatermark =
                findHighest(file.load().map(Saved::released).or(() -> restored).orElse(Watermark.NONE));
        // The copy that a record's first write replaces may be its later one.
        writeFile();
        if (restored.isPresent()) {
            RestoredGateway.deleteMarker(dataDirectory);
        }
    }

    private static MappedByteBuffer mapFile(Path path) throws IOException {
        try (var channel =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // A write to a mapped hole fails without a usable error when the disk is full.
            while (channel.size() < 2 * PAGE_BYTES) {
                channel.write(ByteBuffer.allocate(2 * PAGE_BYTES - (int) channel.size()), channel.size());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, 2 * PAGE_BYTES);
        }
    }

    private List<MappedRecord> listRecords(int offset, int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(index -> new MappedRecord(mapping, offset + index * MappedRecord.BYTES))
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
        hasUnsyncedGeneration.set(true);
    }

    void writeFile() {
        file.saveIfChanged(new Saved(StateFile.FORMAT_VERSION, load()));
        if (hasUnsyncedGeneration.getAndSet(false)) {
            mapping.force(PAGE_BYTES, PAGE_BYTES);
        }
    }
}
