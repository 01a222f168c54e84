package com.lucerna.exchange.archive.log;

import static com.lucerna.exchange.archive.log.TestEntries.appendEntries;
import static com.lucerna.exchange.archive.log.TestEntries.readHistoryNumbers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivedLogTest {
    private static final long SEGMENT_BYTES = 600;

    @TempDir
    Path directory;

    @Test
    void readsUnwrittenEntriesAndKeepsTheDurableOnesAcrossACrash() throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, SEGMENT_BYTES, Runnable::run);
                var cursor = new LogCursor(log)) {
            for (long position = 1; position <= 200; position++) {
                appendEntries(writer, position, position);
                assertThat(cursor.readEntry(position).getPosition()).isEqualTo(position);
            }
            assertThat(readHistoryNumbers(log)).hasSize(200).containsOnly(1L);
            assertThat(writer.getDurablePosition()).isEqualTo(196);
        }
        assertThat(readHistoryNumbers(new ArchivedLog(directory))).hasSize(196).containsOnly(1L);
    }

    @Test
    void resumesAfterAWriteTornAtAnyByte() throws IOException {
        try (var writer = new LogWriter(new ArchivedLog(directory), Long.MAX_VALUE, Runnable::run)) {
            appendEntries(writer, 1, 14);
        }
        byte[] content = Files.readAllBytes(directory.resolve(Segment.OPEN_NAME));
        for (int length = 0; length < content.length; length += 17) {
            Path torn = Files.createDirectory(directory.resolve("torn-" + length));
            Files.write(torn.resolve(Segment.OPEN_NAME), Arrays.copyOf(content, length));
            var log = new ArchivedLog(torn);
            assertThat(log.getLastPosition()).isIn(0L, 7L);
            try (var writer = new LogWriter(log, Long.MAX_VALUE, Runnable::run)) {
                appendEntries(writer, log.getLastPosition() + 1, 21);
            }
            assertThat(readHistoryNumbers(new ArchivedLog(torn))).hasSize(21).containsOnly(1L);
        }
    }

    @Test
    void reportsSkippedPositionsAndADeletedSegmentAsHoles() throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, SEGMENT_BYTES, Runnable::run)) {
            appendEntries(writer, 1, 100);
            appendEntries(writer, 151, 210);
        }
        var skipped = new LogRange(101, 100, 150, 151);
        assertThat(log.listHoles()).containsExactly(skipped);
        assertThat(readHistoryNumbers(log).subList(100, 150)).containsOnly(0L);

        Segment deleted = log.listSegments().get(1);
        Files.delete(deleted.path());
        LogRange range = deleted.range();
        assertThat(new ArchivedLog(directory).listHoles())
                .containsExactly(
                        new LogRange(
                                range.firstPosition(),
                                range.firstTimeMs() - 1,
                                range.lastPosition(),
                                range.lastTimeMs() + 1),
                        skipped);
    }

    @Test
    void refusesABlockWithAFlippedBit() throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, SEGMENT_BYTES, Runnable::run)) {
            appendEntries(writer, 1, 100);
        }
        Path file = log.listSegments().getFirst().path();
        byte[] content = Files.readAllBytes(file);
        for (int offset = 0; offset < content.length; offset++) {
            content[offset] ^= 1;
            Files.write(file, content);
            assertThatThrownBy(() -> readHistoryNumbers(log)).isInstanceOf(DamagedArchiveException.class);
            content[offset] ^= 1;
        }
    }

    @ParameterizedTest(name = "isSealed={0}")
    @ValueSource(booleans = {false, true})
    void losesOnlyTheBlockWithAFlippedBitInItsLastFile(boolean isSealed) throws IOException {
        try (var writer = new LogWriter(new ArchivedLog(directory), Long.MAX_VALUE, Runnable::run)) {
            appendEntries(writer, 1, 21);
        }
        Segment segment = new ArchivedLog(directory).listSegments().getFirst();
        byte[] content = Files.readAllBytes(segment.path());
        for (int offset = isSealed ? content.length - 100 : 0; offset < content.length; offset += 11) {
            Path damaged = Files.createDirectory(directory.resolve("damaged-" + offset));
            content[offset] ^= 1;
            Files.write(
                    damaged.resolve(
                            (isSealed ? segment.toSealed() : segment).path().getFileName()),
                    content);
            content[offset] ^= 1;
            if (!isSealed) {
                assertThat(readHistoryNumbers(new ArchivedLog(damaged)))
                        .filteredOn(number -> number == 1)
                        .hasSize(14);
            }
            new LogWriter(new ArchivedLog(damaged), Long.MAX_VALUE, Runnable::run).close();
            assertThat(readHistoryNumbers(new ArchivedLog(damaged)))
                    .filteredOn(number -> number == 1)
                    .hasSize(14);
        }
    }

    @Test
    void deletesOnlyWholeSegmentsBeforeAPosition() throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, SEGMENT_BYTES, Runnable::run)) {
            appendEntries(writer, 1, 210);
        }
        log.deleteSegmentsBefore(100);
        LogRange range = new ArchivedLog(directory).listRanges().getFirst();
        assertThat(range.firstPosition()).isBetween(60L, 100L);
        assertThat(range.lastPosition()).isEqualTo(210);
    }
}
