package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.operator.handoff.WatermarkFile;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has a snapshot at position 2 and ends at position 4. The checkpoint at position 7 is registered. */
class ContinuedHistoryTest {
    @TempDir
    Path directory;

    private final List<Long> archiveReadPositions = new ArrayList<>();
    private RecordedExchange exchange;
    private RecordedHistory backup;

    @BeforeEach
    void openBackup() throws IOException {
        exchange = new RecordedExchange(directory);
        backup = new RecordedHistory(exchange.deployment, exchange.writeOperator(2, 4, 2), null);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "4, 4", "5, 5"})
    void prefersTheArchivesEntriesAndReachesTheCheckpoint(long firstPosition, long expectedFirstRead) {
        try (var history = new ContinuedHistory(backup, openArchive(firstPosition, 9))) {
            assertThat(RecordedExchange.listPositions(buildBackup(history))).containsExactly(8L, 9L);
            assertThat(archiveReadPositions).startsWith(expectedFirstRead);
        }
    }

    @ParameterizedTest
    @CsvSource({"6, 9", "1, 3"})
    void refusesAnArchiveThatStartsTooLateOrEndsTooEarly(long firstPosition, long lastPosition) {
        try (RecordedHistory source = backup) {
            assertThatThrownBy(() -> new ContinuedHistory(source, openArchive(firstPosition, lastPosition)))
                    .hasMessageContaining("does not continue the source, which ends at position=4");
        }
    }

    /** The restored log starts after position 7, and the first archive may never run again. */
    @Test
    void secondArchiveCountsFromTheStartOfTheRestoredLog() {
        try (var history = new ContinuedHistory(backup, openArchive(1, 9))) {
            ArchiveWatermark watermark = new WatermarkFile(buildBackup(history).logDirectory()).loadWatermark();

            assertThat(watermark.isContinuedBy(new ArchiveSlot(1, 1, 8, 20, 0))).isTrue();
        }
    }

    @Test
    void refusesAnArchiveOfAnotherHistory() {
        var otherArchive = new LogTail(
                5,
                9,
                ArchiveWatermark.INITIAL,
                position -> {
                    var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
                    LogEntry.putHeader(buffer, 0, EntryKind.EPOCH_END, 1, position, position * 2000);
                    return new LogEntry().wrap(buffer, 0, LogEntry.HEADER_BYTES);
                },
                () -> {});
        try (var history = new ContinuedHistory(backup, otherArchive)) {
            assertThatThrownBy(() -> buildBackup(history)).hasMessageContaining("but the registry has");
        }
    }

    private DataLocation buildBackup(ReplaySource history) {
        return exchange.buildBackup(history, exchange.certifyEpoch(7), directory.resolve("built"));
    }

    private LogTail openArchive(long firstPosition, long lastPosition) {
        return new LogTail(
                firstPosition,
                lastPosition,
                ArchiveWatermark.INITIAL.expectArchive().advanceTo(lastPosition, 0),
                position -> {
                    archiveReadPositions.add(position);
                    return RecordedExchange.createEntry(position);
                },
                () -> {});
    }
}
