package com.lucerna.exchange.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFileTest {
    /** Release b9a7f895 leaves the rest of the file zero. */
    private static final int RELEASED_RECORDS_BYTES = 34 * 64;

    private static final int SECTOR_BYTES = 512;

    private static WitnessFile createFile(Path directory) {
        return new WitnessFile(directory, new DirectVolume(directory));
    }

    private static WitnessState addTerm(WitnessState initialState, int firstGeneration, long term) {
        WitnessState state = initialState;
        int lastGeneration = firstGeneration + WitnessState.MAX_GENERATION_COUNT - 1;
        for (int generation = firstGeneration; generation <= lastGeneration; generation++) {
            state = state.addGeneration(new GenerationRecord(generation, term, term, 10 * term));
        }
        return state.addEntry(
                        new Watermark(lastGeneration, term, 10 * term, term),
                        new ReleasedHash(lastGeneration, term, 10 * term, term))
                .markComplete();
    }

    @Test
    void everyTornWriteKeepsTheEarlierRecords(@TempDir Path directory) throws IOException {
        Path path = directory.resolve(WitnessFile.FILE_NAME);
        WitnessState oldState = addTerm(WitnessState.EMPTY, 1, 5);
        WitnessState newState = addTerm(oldState, 2, 6);
        byte[] oldContent;
        try (WitnessFile file = createFile(directory)) {
            file.initializeFile(oldState);
            oldContent = Files.readAllBytes(path);
            file.saveState(newState);
        }
        byte[] newContent = Files.readAllBytes(path);

        int sectorCount = newContent.length / SECTOR_BYTES;
        for (int writtenMask = 0; writtenMask < 1 << sectorCount; writtenMask++) {
            byte[] content = oldContent.clone();
            BitSet.valueOf(new long[] {writtenMask}).stream()
                    .map(sectorIndex -> sectorIndex * SECTOR_BYTES)
                    .forEach(offset -> System.arraycopy(newContent, offset, content, offset, SECTOR_BYTES));
            Files.write(path, content);

            WitnessState state = createFile(directory).loadState().orElseThrow();
            assertThat(state.isComplete()).isTrue();
            assertThat(state.watermark()).isIn(oldState.watermark(), newState.watermark());
            assertThat(state.hash()).isIn(oldState.hash(), newState.hash());
            assertThat(state.generations())
                    .hasSize(WitnessState.MAX_GENERATION_COUNT)
                    .allMatch(record -> oldState.generations().contains(record)
                            || newState.generations().contains(record));
        }
    }

    @Test
    void replacesAFileThatIsTooLong(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve(WitnessFile.FILE_NAME), new byte[5_000]);
        WitnessState state = addTerm(WitnessState.EMPTY, 1, 5);
        try (WitnessFile file = createFile(directory)) {
            assertThat(file.loadState()).isEmpty();
            file.initializeFile(state);
        }

        assertThat(createFile(directory).loadState().orElseThrow().watermark()).isEqualTo(state.watermark());
    }

    @Test
    void savesTheExclusionRecordAndLoadsAFileWithoutOne(@TempDir Path directory) throws IOException {
        var record = new ExclusionRecord(2, 7, 90, Set.of(0, 64, 255));
        WitnessState state =
                WitnessState.EMPTY.addExclusion(record).addExclusion(new ExclusionRecord(2, 6, 99, Set.of(1)));
        createFile(directory).initializeFile(state);
        assertThat(createFile(directory).loadState().orElseThrow().exclusion()).isEqualTo(record);

        Path file = directory.resolve(WitnessFile.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, RELEASED_RECORDS_BYTES, content.length, (byte) 0);
        Files.write(file, content);
        WitnessState loadedState = createFile(directory).loadState().orElseThrow();
        assertThat(loadedState.exclusion()).isEqualTo(ExclusionRecord.NONE);
        assertThat(loadedState.generations()).isEqualTo(state.generations());
    }
}
