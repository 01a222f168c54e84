package com.lucerna.exchange.archive.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.archive.log.TestEntries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntryMergerTest {
    @TempDir
    Path directory;

    private final NavigableSet<Long> snapshotPositions = new TreeSet<>();
    private boolean isRestored;
    private long latestCheckpointPosition;
    private long owedPosition;
    private List<Long> checkpointPositions = List.of();

    /** The archive holds 100 entries. The cluster holds 120, which differ from {@code forkPosition} on. */
    @ParameterizedTest
    @CsvSource({"101, 0", "100, 0", "99, 0", "57, 0", "29, 0", "1, 0", "40, 38", "40, 39", "101, 99"})
    void replacesExactlyTheEntriesThatTheClusterReplaced(int forkPosition, long prunedPosition) throws IOException {
        List<Long> expected = new ArrayList<>(Collections.nCopies(forkPosition - 1, 1L));
        expected.addAll(Collections.nCopies(121 - forkPosition, 2L));
        assertThat(followCluster(forkPosition, prunedPosition)).isEqualTo(expected);
        assertThat(Files.exists(directory.resolve("abandoned"))).isEqualTo(forkPosition <= 100);
    }

    /** The archive lacks positions 51 to 70, and the search for the fork probes one of them. */
    @ParameterizedTest(name = "forkPosition={0}")
    @ValueSource(ints = {40, 60, 71, 80})
    void takesNoMissingEntryForACommonOne(int forkPosition) throws IOException {
        isRestored = true;
        checkpointPositions = List.of(30L);
        try (var writer = new LogWriter(new ArchivedLog(directory), 600, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, 50);
            TestEntries.appendEntries(writer, 71, 100);
        }

        List<Long> numbers = followCluster(forkPosition, 0);

        assertThat(numbers.subList(0, Math.min(50, forkPosition - 1))).containsOnly(1L);
        assertThat(numbers.subList(70, Math.max(70, forkPosition - 1))).allMatch(number -> number == 1);
        assertThat(numbers.subList(forkPosition - 1, 120)).containsOnly(2L);
    }

    /** The snapshot at position 105 was stored before a crash lost the entries after position 100. */
    @ParameterizedTest(name = "forkPosition={0} prunedPosition={1}")
    @CsvSource({"40, 0, 39", "41, 0, 40", "35, 50, 30", "35, 110, 30", "101, 0, 100"})
    void removesTheSnapshotsOfAReplacedHistory(int forkPosition, long prunedPosition, long expectedLastPosition)
            throws IOException {
        isRestored = true;
        checkpointPositions = List.of(30L);
        snapshotPositions.addAll(List.of(30L, 39L, 40L, 100L, 105L));

        followCluster(forkPosition, prunedPosition);

        assertThat(snapshotPositions.last()).isEqualTo(expectedLastPosition);
    }

    /** Only the replaced entries make the next process find the conflict again. */
    @Test
    void keepsReplacedEntriesUntilTheirSnapshotsAreRemoved() throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, 600, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, 100);
            var merger = new EntryMerger(
                    log,
                    writer,
                    _ -> {
                        throw new IllegalStateException("injected failure");
                    },
                    createHistoryCheck(40, 0));
            merger.mergeEntry(TestEntries.createEntry(39, 1));

            assertThatThrownBy(() -> merger.mergeEntry(TestEntries.createEntry(40, 2)))
                    .hasMessage("injected failure");

            assertThat(log.getLastPosition()).isEqualTo(100);
        }
    }

    private void removeSnapshots(long firstPosition) {
        snapshotPositions.tailSet(firstPosition).clear();
    }

    @Test
    void continuesAfterTheCheckpointWhenTheClusterHasPruned() throws IOException {
        List<Long> numbers = followCluster(101, 110);
        assertThat(numbers.subList(0, 100)).containsOnly(1L);
        assertThat(numbers.subList(100, 110)).containsOnly(0L);
        assertThat(numbers.subList(110, 120)).containsOnly(2L);
    }

    /** The cluster has pruned through position 105, and its latest checkpoint is at position 115. */
    @ParameterizedTest(name = "owedPosition={0}")
    @CsvSource({"106, 5", "108, 7", "119, 15"})
    void continuesWithTheEntriesThatTheOperatorsKeepForIt(long firstOwedPosition, int missingCount) throws IOException {
        owedPosition = firstOwedPosition;
        latestCheckpointPosition = 115;

        assertThat(Collections.frequency(followCluster(101, 105), 0L)).isEqualTo(missingCount);
    }

    /** The last registered checkpoint that both histories share is at position 30. */
    @ParameterizedTest(name = "prunedPosition={0}")
    @ValueSource(longs = {50, 99, 100, 110})
    void keepsOnlyConfirmedEntriesWhenTheClusterHasPrunedTheFork(long prunedPosition) throws IOException {
        isRestored = true;
        checkpointPositions = List.of(30L, prunedPosition);
        List<Long> numbers = followCluster(40, prunedPosition);
        assertThat(numbers.subList(0, 30)).containsOnly(1L);
        assertThat(numbers.subList(30, (int) prunedPosition)).containsOnly(0L);
        assertThat(numbers.subList((int) prunedPosition, 120)).containsOnly(2L);
        assertThat(new ArchivedLog(directory).findTruncatedPosition()).hasValue(31);
    }

    private HistoryCheck createHistoryCheck(long forkPosition, long prunedPosition) {
        return new HistoryCheck() {
            @Override
            public boolean isReplaced() {
                return isRestored;
            }

            @Override
            public void markFollowed() {
                isRestored = false;
            }

            @Override
            public OptionalLong pollConfirmedPosition(long maxPosition) {
                return OptionalLong.of(Stream.concat(checkpointPositions.stream(), Stream.of(prunedPosition))
                        .filter(position -> position <= maxPosition && position < forkPosition)
                        .reduce(0L, Math::max));
            }
        };
    }

    private List<Long> followCluster(long forkPosition, long prunedPosition) throws IOException {
        var log = new ArchivedLog(directory);
        try (var writer = new LogWriter(log, 600, Runnable::run)) {
            TestEntries.appendEntries(writer, log.getLastPosition() + 1, 100);
            var merger = new EntryMerger(
                    log, writer, this::removeSnapshots, createHistoryCheck(forkPosition, prunedPosition));
            for (int streamCount = 0; log.getLastPosition() < 120; streamCount++) {
                assertThat(streamCount).isLessThan(40);
                assertThat(merger.prepareStream()).isTrue();
                merger.startStream();
                long position = merger.getStartPosition(120);
                if (position <= prunedPosition) {
                    merger.skipPrunedPosition(
                            position, Math.max(prunedPosition, latestCheckpointPosition), owedPosition);
                    continue;
                }
                while (position <= 120
                        && merger.mergeEntry(TestEntries.createEntry(position, position < forkPosition ? 1 : 2))) {
                    position++;
                }
            }
            writer.startSync();
            assertThat(merger.getArchivedPosition()).isEqualTo(120);
        }
        return TestEntries.readHistoryNumbers(new ArchivedLog(directory));
    }
}
