package com.lucerna.exchange.gateway.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.cluster.WitnessState;
import com.lucerna.exchange.protocol.ExclusionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFileTest {
    /** Release b9a7f895 leaves the rest of the file zero. */
    private static final int RELEASED_RECORDS_BYTES = 34 * 64;

    @Test
    void savesTheExclusionRecordAndLoadsAFileWithoutOne(@TempDir Path directory) throws IOException {
        var record = new ExclusionRecord(2, 7, 90, Set.of(0, 64, 255));
        WitnessState state =
                WitnessState.EMPTY.addExclusion(record).addExclusion(new ExclusionRecord(2, 6, 99, Set.of(1)));
        new WitnessFile(directory).initializeFile(state);
        assertThat(new WitnessFile(directory).loadState().orElseThrow().exclusion())
                .isEqualTo(record);

        Path file = directory.resolve(WitnessFile.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, RELEASED_RECORDS_BYTES, content.length, (byte) 0);
        Files.write(file, content);
        WitnessState loadedState = new WitnessFile(directory).loadState().orElseThrow();
        assertThat(loadedState.exclusion()).isEqualTo(ExclusionRecord.NONE);
        assertThat(loadedState.generations()).isEqualTo(state.generations());
    }
}
