package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayRevocationsTest {
    @TempDir
    Path directory;

    @Test
    void listsTheIdsAtTheEndsOfBlocks() throws IOException {
        var records = new GatewayRevocations(directory);
        records.addKeyIds(List.of(67_108_863, 4_056, 1));
        records.addKeyIds(List.of(4_055, 1));

        assertThat(records.listKeyIds()).containsExactly(1, 4_055, 4_056, 67_108_863);
        assertThat(records.listDamagedRanges()).isEmpty();
    }

    /** The second block has never been written. */
    @ParameterizedTest
    @ValueSource(ints = {0, 507, 511, 512})
    void flippedBitRevokesNoKeyAndStaysReportedAfterAWrite(int fileOffset) throws IOException {
        var records = new GatewayRevocations(directory);
        records.addKeyIds(List.of(9, 10_000));
        byte[] content = Files.readAllBytes(records.getFile());
        content[fileOffset] ^= 2;
        Files.write(records.getFile(), content);

        assertThat(records.listKeyIds()).contains(10_000).isSubsetOf(9, 10_000);
        records.addKeyIds(List.of(11, 5_000));

        assertThat(records.listKeyIds()).contains(11, 5_000, 10_000).isSubsetOf(9, 11, 5_000, 10_000);
        assertThat(records.listDamagedRanges()).containsExactly(fileOffset < 512 ? "0 to 4055" : "4056 to 8111");
    }
}
