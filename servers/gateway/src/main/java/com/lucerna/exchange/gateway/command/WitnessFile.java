package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WitnessState} in one block that is overwritten in place by a direct write, which needs no commit of the file system's journal.
 * Each record has four int64 and their CRC-32C, little endian, and lies within one sector, which a power loss leaves old or new.
 * The watermark and the hash come first, then the generations, and then two records in one sector with the
 * {@link ExclusionRecord}. Those may be absent or damaged, which only makes a recovery need more gateways. The last
 * value of the first of them is 1 unless the state {@link WitnessState#isComplete}.
 */
final class WitnessFile implements AutoCloseable {
    static final String FILE_NAME = "witness-v1";

    private static final int FILE_BYTES = Volume.BLOCK_BYTES;
    private static final int RECORD_BYTES = 64;
    private static final int VALUE_COUNT = 4;
    private static final int VALUES_BYTES = VALUE_COUNT * Long.BYTES;
    private static final int FIRST_GENERATION_INDEX = 2;
    private static final int EXCLUSION_INDEX = FIRST_GENERATION_INDEX + WitnessState.MAX_GENERATION_COUNT;

    private final Path directory;
    private final Volume volume;
    private final Path file;
    private final ByteBuffer block = Volume.allocateBuffer(FILE_BYTES);
    private final CRC32C checksum = new CRC32C();

    /**
     * The generation of each record, or 0. A generation keeps its record, because a torn write could otherwise lose it while it
     * moves to another sector.
     */
    private final int[] generationsByIndex = new int[WitnessState.MAX_GENERATION_COUNT];

    private @Nullable VolumeFile openFile;

    /** {@code volume} holds the files of {@code directory}. */
    WitnessFile(Path directory, Volume volume) {
        this.directory = directory;
        this.volume = volume;
        file = directory.resolve(FILE_NAME);
    }

    boolean isPresent() {
        return Files.exists(file);
    }

    /** Returns nothing if the file, which must exist, is damaged. */
    Optional<WitnessState> loadState() throws IOException {
        byte[] content = Files.readAllBytes(file);
        if (content.length != FILE_BYTES) {
            return Optional.empty();
        }
        block.put(0, content);
        List<long[]> records = new ArrayList<>();
        for (int index = 0; index < FIRST_GENERATION_INDEX + generationsByIndex.length; index++) {
            int offset = index * RECORD_BYTES;
            if (!isIntact(offset)) {
                return Optional.empty();
            }
            records.add(new long[VALUE_COUNT]);
            Arrays.setAll(records.getLast(), valueIndex -> block.getLong(offset + valueIndex * Long.BYTES));
        }
        long[] entry = records.get(0);
        long[] hash = records.get(1);
        WitnessState state = WitnessState.EMPTY.addEntry(
                new Watermark((int) entry[0], entry[1], entry[2], entry[3]),
                new ReleasedHash((int) hash[0], hash[1], hash[2], hash[3]));
        for (int index = 0; index < generationsByIndex.length; index++) {
            long[] values = records.get(FIRST_GENERATION_INDEX + index);
            generationsByIndex[index] = (int) values[0];
            if (values[0] != 0) {
                state = state.addGeneration(new GenerationRecord((int) values[0], values[1], values[2], values[3]));
            }
        }
        int offset = EXCLUSION_INDEX * RECORD_BYTES;
        boolean isIncomplete = isIntact(offset) && block.getLong(offset + VALUES_BYTES - Long.BYTES) != 0;
        return Optional.of((isIncomplete ? state : state.markComplete()).addExclusion(decodeExclusion()));
    }

    private boolean isIntact(int offset) {
        return block.getInt(offset + VALUES_BYTES) == computeChecksum(offset);
    }

    private ExclusionRecord decodeExclusion() {
        int offset = EXCLUSION_INDEX * RECORD_BYTES;
        if (!isIntact(offset) || !isIntact(offset + RECORD_BYTES)) {
            return ExclusionRecord.NONE;
        }
        byte[] mask = new byte[ExclusionRecord.MASK_BYTES];
        block.get(offset + RECORD_BYTES, mask).position(offset);
        return new ExclusionRecord(
                (int) block.getLong(), block.getLong(), block.getLong(), ExclusionRecord.decodeMask(mask));
    }

    /** Creates the file if necessary, and keeps it open. It must precede {@link #saveState}. */
    void initializeFile(WitnessState state) throws IOException {
        boolean isNew = !isPresent();
        try {
            openFile = isNew ? volume.create(FILE_NAME) : volume.open(FILE_NAME);
            saveState(state);
            openFile.truncate(FILE_BYTES);
        } catch (UncheckedIOException exception) {
            close();
            // The next start would take an empty file for a damaged one.
            if (isNew) {
                Files.deleteIfExists(file);
            }
            throw exception;
        }
        FileOwners.inheritOwner(file);
        DurableFiles.syncDirectory(directory);
    }

    /** Returns once {@code state} would survive a power loss. It writes the whole block, so it can be repeated after a failure. */
    void saveState(WitnessState state) {
        encodeState(state);
        Objects.requireNonNull(openFile).write(0, block.clear());
    }

    @Override
    public void close() {
        CloseHelper.close(openFile);
    }

    private void encodeState(WitnessState state) {
        Watermark entry = state.watermark();
        ReleasedHash hash = state.hash();
        putRecord(0, entry.generation(), entry.term(), entry.logIndex(), entry.position());
        putRecord(1, hash.generation(), hash.term(), hash.logIndex(), hash.hashPrefix());
        for (int index = 0; index < generationsByIndex.length; index++) {
            putRecord(FIRST_GENERATION_INDEX + index, 0, 0, 0, 0);
        }
        for (GenerationRecord record : state.generations()) {
            int index = FIRST_GENERATION_INDEX + assignIndex(record.generation());
            putRecord(index, record.generation(), record.adoptedTerm(), record.term(), record.logIndex());
        }
        ExclusionRecord exclusion = state.exclusion();
        putRecord(
                EXCLUSION_INDEX,
                exclusion.generation(),
                exclusion.term(),
                exclusion.logIndex(),
                state.isComplete() ? 0 : 1);
        ByteBuffer mask = ByteBuffer.wrap(ExclusionRecord.encodeMask(exclusion.gatewayIndexes()))
                .order(block.order());
        putRecord(EXCLUSION_INDEX + 1, mask.getLong(), mask.getLong(), mask.getLong(), mask.getLong());
    }

    /** A new generation takes an unused record, or that of the earliest generation, which the state has then dropped. */
    private int assignIndex(int generation) {
        int earliestIndex = 0;
        for (int index = 0; index < generationsByIndex.length; index++) {
            if (generationsByIndex[index] == generation) {
                return index;
            }
            earliestIndex = generationsByIndex[index] < generationsByIndex[earliestIndex] ? index : earliestIndex;
        }
        generationsByIndex[earliestIndex] = generation;
        return earliestIndex;
    }

    private void putRecord(int index, long first, long second, long third, long fourth) {
        int offset = index * RECORD_BYTES;
        block.position(offset).putLong(first).putLong(second).putLong(third).putLong(fourth);
        block.putInt(computeChecksum(offset));
    }

    private int computeChecksum(int offset) {
        checksum.reset();
        checksum.update(block.slice(offset, VALUES_BYTES));
        return (int) checksum.getValue();
    }
}
