package com.lucerna.exchange.storage;

import static com.lucerna.exchange.storage.TestLog.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.storage.TestLog.Entry;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentedLogTest {
    private final MemoryVolume volume = TestLog.createFormattedVolume();

    @Test
    void reportsAnEmptyDiskAtEveryStartUntilItIsMarkedIntact() {
        var emptyVolume = new MemoryVolume(1 << 30);
        new TestLog(emptyVolume, SETTINGS).appendDurably(10);
        var test = new TestLog(emptyVolume, SETTINGS);
        assertThat(test.log.getDiskCondition()).isEqualTo(DiskCondition.EMPTY);
        test.log.markIntact();
        test.runAgents(20);
        assertThat(new TestLog(emptyVolume, SETTINGS).log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
    }

    @Test
    void refusesToFormatAnExistingLog() {
        assertThatThrownBy(() -> SegmentedLog.format(volume, SETTINGS)).hasMessageContaining("already holds a log");
    }

    @Test
    void neverReportsIntactAfterLosingMoreThanTheLastWrite() {
        List<Entry> entries = new TestLog(volume, SETTINGS).appendDurably(150);
        var random = new SplittableRandom(3);
        List<String> names = volume.listNames();
        int damagedCount = 0;
        for (int trial = 0; trial < 600; trial++) {
            MemoryVolume copy = volume.createCopy();
            String name = names.get(random.nextInt(names.size()));
            flipBit(
                    copy,
                    name,
                    random.nextLong(random.nextBoolean() ? 64 : copy.open(name).getSizeBytes()));
            var test = new TestLog(copy, SETTINGS);
            List<Entry> found = test.readAll();
            assertThat(found).isEqualTo(entries.subList(0, found.size()));
            if (test.log.getDiskCondition() == DiskCondition.INTACT) {
                assertThat(found.size()).isGreaterThanOrEqualTo(entries.size() - 1);
            } else {
                damagedCount++;
            }
        }
        assertThat(damagedCount).isGreaterThan(100);
    }

    @Test
    void keepsDamagedFilesAndTheConditionUntilTheLogIsRepaired() {
        new TestLog(volume, SETTINGS).appendDurably(150);
        flipBit(volume, Segment.getName(3), 2000);
        var damaged = new TestLog(volume, SETTINGS);
        List<Entry> expected = new ArrayList<>(damaged.readAll());
        expected.addAll(damaged.appendDurably(100));
        assertThat(volume.listNames()).anyMatch(name -> name.startsWith("damaged-"));

        var restarted = new TestLog(volume, SETTINGS);
        assertThat(restarted.log.getDiskCondition()).isEqualTo(DiskCondition.DAMAGED);
        restarted.log.markIntact();
        restarted.runAgents(50);
        var repaired = new TestLog(volume, SETTINGS);
        assertThat(repaired.log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
        assertThat(repaired.readAll()).isEqualTo(expected);
        assertThat(volume.listNames()).noneMatch(name -> name.startsWith("damaged-"));
    }

    @Test
    void keepsTheConfirmedBranchesAcrossVotesAndResets() {
        List<Long> branchIds = LongStream.rangeClosed(1, RaftLog.MAX_BRANCH_COUNT)
                .map(id -> id << 40)
                .boxed()
                .toList();
        var first = new TestLog(volume, SETTINGS);
        first.log.saveConfirmedBranches(branchIds);
        assertThat(first.log.isStateDurable()).isFalse();
        first.log.saveTermAndVote(7, 1);
        first.log.reset(100, 7);
        first.runAgents(20);

        SegmentedLog log = new TestLog(volume.createCopy(), SETTINGS).log;
        assertThat(log.getConfirmedBranches()).isEqualTo(branchIds);
        assertThat(log.getCurrentTerm()).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"1, INTACT", "2, DAMAGED"})
    void readsNoCopyOfTheStateWithADamagedBranchId(int damagedCopyCount, DiskCondition expectedCondition) {
        var first = new TestLog(volume, SETTINGS);
        first.log.saveConfirmedBranches(List.of(5L, 9L));
        first.appendDurably(3);
        MemoryVolume copy = volume.createCopy();
        try (VolumeFile file = copy.open(StateFile.NAME)) {
            ByteBuffer content = Volume.allocateBuffer(2 * Volume.BLOCK_BYTES);
            file.read(0, content);
            for (int copyIndex = 0; copyIndex < damagedCopyCount; copyIndex++) {
                content.put(copyIndex * Volume.BLOCK_BYTES + 56, (byte) 8);
            }
            file.write(0, content.clear());
        }

        SegmentedLog log = new TestLog(copy, SETTINGS).log;
        assertThat(log.getDiskCondition()).isEqualTo(expectedCondition);
        assertThat(log.getConfirmedBranches()).isEqualTo(damagedCopyCount == 1 ? List.of(5L, 9L) : List.of());
    }

    @Test
    void reportsAMissingSegmentOrStateAsDamage() {
        new TestLog(volume, SETTINGS).appendDurably(150);
        for (String name : List.of(Segment.getName(3), StateFile.NAME)) {
            MemoryVolume copy = volume.createCopy();
            copy.delete(name);
            assertThat(new TestLog(copy, SETTINGS).log.getDiskCondition())
                    .as(name)
                    .isEqualTo(DiskCondition.DAMAGED);
        }
    }

    @Test
    void keepsTheEntriesAfterAMissingOldestSegment() {
        long checkpointIndex = 2;
        appendEntriesOfOneTerm();
        long lastIndex = new TestLog(volume, SETTINGS, checkpointIndex).log.getLastIndex();
        // The first segment is from the formatting, and has no entry.
        volume.delete(Segment.getName(1));
        volume.delete(Segment.getName(2));

        SegmentedLog log = new TestLog(volume, SETTINGS, checkpointIndex).log;

        assertThat(log.getBaseIndex()).isGreaterThan(checkpointIndex);
        assertThat(log.getLastIndex()).isEqualTo(lastIndex);
        assertThat(log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
    }

    @Test
    void stopsWhenAnOldEntryFailsItsChecksum() {
        var test = new TestLog(volume, SETTINGS);
        test.appendDurably(150);
        flipBit(volume, Segment.getName(2), 2000);
        assertThatThrownBy(test::readAll).hasMessageContaining("invalid record");
        assertThatThrownBy(test.log::getDurableIndex).hasMessageContaining("the log has failed");
    }

    @Test
    void readsSegmentsBeforeTheCheckpointInAnyOrder() {
        List<Entry> expected = appendEntriesOfOneTerm();
        var restarted = new TestLog(volume, SETTINGS, 140);
        for (int index = expected.size(); index > 0; index--) {
            assertThat(restarted.read(index)).isEqualTo(expected.get(index - 1));
        }
        assertThat(restarted.log.getDamagedIndex()).isZero();
    }

    @Test
    void truncatesInsideASegmentThatIsNotValidatedYet() {
        List<Entry> original = appendEntriesOfOneTerm();
        for (int keptCount = 1; keptCount < 140; keptCount += 7) {
            var restarted = new TestLog(volume.createCopy(), SETTINGS, 140);
            restarted.log.truncateSuffix(keptCount + 1L);
            // The validation runs after the new header is written, and before any new entry is.
            restarted.runAgents(2000);
            List<Entry> expected = new ArrayList<>(original.subList(0, keptCount));
            expected.addAll(restarted.appendDurably(150));
            assertThat(restarted.readAll()).isEqualTo(expected);
        }
    }

    @Test
    void findsDamageBeforeTheCheckpointWithoutARead() {
        List<Entry> expected = appendEntriesOfOneTerm();
        flipBit(volume, Segment.getName(4), 2000);
        var restarted = new TestLog(volume, SETTINGS, 140);
        assertThat(restarted.log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
        restarted.runAgents(2000);

        int damagedIndex = (int) restarted.log.getDamagedIndex();
        assertThat(damagedIndex).isBetween(1, 139);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(restarted.reader.tryRead(damagedIndex)).isFalse();
            restarted.runAgents(1);
        }
        restarted.log.prunePrefix(damagedIndex);
        restarted.runAgents(20);
        assertThat(new TestLog(volume, SETTINGS).readAll()).isEqualTo(expected.subList(damagedIndex, expected.size()));
    }

    @Test
    void findsDamageAfterTheCheckpointAtTheStart() {
        appendEntriesOfOneTerm();
        flipBit(volume, Segment.getName(4), 2000);
        assertThat(new TestLog(volume, SETTINGS, 60).log.getDiskCondition()).isEqualTo(DiskCondition.DAMAGED);
    }

    private List<Entry> appendEntriesOfOneTerm() {
        var test = new TestLog(volume, SETTINGS);
        for (int count = 0; count < 150; count++) {
            assertThat(test.tryAppend(new Entry(1, 200 + count))).isTrue();
            test.runAgents(5);
        }
        return test.readAll();
    }

    @Test
    void stopsAfterAFailedSync() {
        var test = new TestLog(new CrashingVolume(volume, new SplittableRandom(1), 40), SETTINGS);
        assertThatThrownBy(() -> test.appendDurably(100)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(test.log::getDurableIndex).hasMessageContaining("power loss");
    }

    @Test
    void refusesEntriesOnAFullVolumeAndReusesPrunedSegments() {
        var smallVolume = new MemoryVolume(200 << 10);
        SegmentedLog.format(smallVolume, SETTINGS);
        var test = new TestLog(smallVolume, SETTINGS);
        for (int round = 0; round < 10; round++) {
            long firstIndex = test.log.getLastIndex();
            while (test.tryAppend(new Entry(1, 1000))) {
                test.runAgents(4);
            }
            assertThat(test.log.getDurableIndex())
                    .isEqualTo(test.log.getLastIndex())
                    .isGreaterThan(firstIndex + 100);
            assertThat(test.log.getFreeBytes()).isLessThan(1100);
            test.log.prunePrefix(test.log.getLastIndex());
            test.runAgents(50);
        }
    }

    @Test
    void resetFreesAVolumeThatABurstHasFilled() {
        var settings = new LogSettings(256 << 10, 64 << 20, 0, 16 << 20, 128 << 10);
        var smallVolume = new MemoryVolume(8 << 20);
        SegmentedLog.format(smallVolume, settings);
        var test = new TestLog(smallVolume, settings);
        while (test.tryAppend(new Entry(1, 60_000))) {
            while (test.tryAppend(new Entry(1, 60_000))) {
                assertThat(test.log.getFreeBytes()).isNotNegative();
            }
            test.runAgents(2_000);
        }

        test.log.reset(test.log.getLastIndex() + 1000, 1);
        test.runAgents(2_000);

        assertThat(test.log.getFreeBytes()).as("the free bytes after a reset").isPositive();
    }

    /** Another file takes the space that the log had counted as its reserve. */
    @Test
    void resetOfAPrunedLogFreesAVolumeWithoutASpareSegment() {
        var settings = new LogSettings(256 << 10, 64 << 20, 0, 16 << 20, 128 << 10);
        var smallVolume = new MemoryVolume(8 << 20);
        SegmentedLog.format(smallVolume, settings);
        var test = new TestLog(smallVolume, settings);
        for (int count = 0; count < 40; count++) {
            assertThat(test.tryAppend(new Entry(1, 60_000))).isTrue();
            test.runAgents(100);
        }
        smallVolume.create("other").write(0, Volume.allocateBuffer((int) smallVolume.getFreeBytes()));
        while (test.log.getDurableIndex() == test.log.getLastIndex()) {
            assertThat(test.tryAppend(new Entry(1, 60_000))).isTrue();
            TestLog.runAgent(test.log.getWriterAgent());
        }

        test.log.prunePrefix(test.log.getLastIndex());
        test.log.reset(1000, 1);
        test.runAgents(2_000);

        assertThat(test.log.getFreeBytes()).as("the free bytes after a reset").isPositive();
    }

    @Test
    void offlineReaderSeesTheEntriesThatSurvivedATruncation() {
        var test = new TestLog(volume, SETTINGS);
        List<Entry> expected = new ArrayList<>(test.appendDurably(150).subList(0, 70));
        test.log.truncateSuffix(71);
        expected.addAll(test.appendDurably(30));
        try (var reader = new OfflineLogReader(volume)) {
            assertThat(reader.getDamage()).isNull();
            assertThat(reader.getLastIndex()).isEqualTo(100);
            for (int index = 1; index <= 100; index++) {
                assertThat(reader.tryRead(index)).isTrue();
                assertThat(TestLog.decodeEntry(reader)).isEqualTo(expected.get(index - 1));
            }
        }
    }

    @Test
    @Timeout(120)
    void runsOnRealFilesWithConcurrentAgents(@TempDir Path directory) throws InterruptedException {
        var settings = new LogSettings(256 << 10, 64 << 20, 1 << 20, 64 << 10, 6000);
        var disk = new DirectVolume(directory);
        SegmentedLog.format(disk, settings);
        var test = new TestLog(disk, settings);
        var isStopped = new AtomicBoolean();
        List<Thread> threads = new ArrayList<>();
        for (Agent agent : List.of(test.log.getWriterAgent(), test.log.getBackgroundAgent())) {
            threads.add(Thread.ofPlatform().daemon().start(() -> {
                while (!isStopped.get()) {
                    TestLog.runAgent(agent);
                }
            }));
        }
        var random = new SplittableRandom(5);
        List<Entry> expected = new ArrayList<>();
        long term = 1;
        while (expected.size() < 6000) {
            var entry = new Entry(term, random.nextInt(2000));
            if (test.tryAppend(entry)) {
                expected.add(entry);
                if (random.nextInt(400) == 0) {
                    expected.subList(Math.max(0, expected.size() - 1 - random.nextInt(100)), expected.size())
                            .clear();
                    test.log.truncateSuffix(expected.size() + 1L);
                    term++;
                }
            }
            int index = expected.size() / 200 * 100;
            if (index > 0 && test.reader.tryRead(index)) {
                assertThat(TestLog.decodeEntry(test.reader)).isEqualTo(expected.get(index - 1));
            }
        }
        while (test.log.getDurableIndex() < expected.size()) {
            Thread.onSpinWait();
        }
        isStopped.set(true);
        for (Thread thread : threads) {
            thread.join();
        }
        test.log.close();

        var restarted = new TestLog(disk, settings);
        assertThat(restarted.log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
        assertThat(restarted.readAll()).isEqualTo(expected);
        restarted.log.close();
    }

    private static void flipBit(Volume target, String name, long position) {
        VolumeFile file = target.open(name);
        ByteBuffer block = Volume.allocateBuffer(Volume.BLOCK_BYTES);
        file.read(Volume.alignDown(position), block);
        int offset = (int) (position % Volume.BLOCK_BYTES);
        block.clear().put(offset, (byte) (block.get(offset) ^ 4));
        file.write(Volume.alignDown(position), block);
    }
}
