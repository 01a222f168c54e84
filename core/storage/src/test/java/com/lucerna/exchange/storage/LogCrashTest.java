package com.lucerna.exchange.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.storage.TestLog.Entry;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the log with a model under random operations and power losses that tear a write. */
class LogCrashTest {
    /** The content of the log between two truncations or resets, and how much of it must survive. */
    private static final class Version {
        final TreeMap<Long, Entry> entries = new TreeMap<>();
        long durableIndex;
    }

    /** The versions that a crash may leave, oldest first. */
    private final List<Version> versions = new ArrayList<>(List.of(new Version()));

    private long term = 1;
    private long durableTerm;
    private long maxBaseIndex;

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryDurableEntryAndNeverMixesVersions(int seed) {
        var random = new SplittableRandom(seed);
        MemoryVolume volume = TestLog.createFormattedVolume();
        for (int start = 0; start < 30; start++) {
            try {
                var test = new TestLog(new CrashingVolume(volume, random, random.nextInt(150)), TestLog.SETTINGS);
                checkRecovery(test);
                for (int step = 0; step < 100_000; step++) {
                    runOperation(test, random);
                }
                throw new AssertionError("the log stopped writing");
            } catch (UncheckedIOException e) {
                assertThat(e).hasRootCauseMessage("power loss");
            }
        }
    }

    private void checkRecovery(TestLog test) {
        SegmentedLog log = test.log;
        assertThat(log.getDiskCondition()).isEqualTo(DiskCondition.INTACT);
        assertThat(log.getCurrentTerm()).isBetween(durableTerm, term);
        assertThat(log.getBaseIndex()).isLessThanOrEqualTo(maxBaseIndex);
        assertThat(log.getDurableIndex()).isEqualTo(log.getLastIndex());
        var found = new Version();
        found.durableIndex = log.getLastIndex();
        for (long index = log.getBaseIndex() + 1; index <= log.getLastIndex(); index++) {
            found.entries.put(index, test.read(index));
        }
        assertThat(versions)
                .anyMatch(version -> log.getLastIndex() >= version.durableIndex
                        && version.entries.entrySet().containsAll(found.entries.entrySet()));
        versions.clear();
        versions.add(found);
        term++;
    }

    private void runOperation(TestLog test, SplittableRandom random) {
        SegmentedLog log = test.log;
        Version current = versions.getLast();
        int choice = random.nextInt(200);
        boolean hasEntries = log.getLastIndex() > log.getBaseIndex();
        if (choice < 70) {
            var entry = new Entry(term, random.nextInt(random.nextInt(10) == 0 ? 6001 : 400));
            if (test.tryAppend(entry)) {
                current.entries.put(log.getLastIndex(), entry);
            }
        } else if (choice < 105) {
            TestLog.runAgent(log.getWriterAgent());
            recordDurability(log);
        } else if (choice < 140) {
            TestLog.runAgent(log.getBackgroundAgent());
        } else if (choice < 190 && hasEntries) {
            long index = random.nextLong(log.getBaseIndex(), log.getLastIndex()) + 1;
            if (random.nextBoolean() || test.reader.tryRead(index)) {
                assertThat(test.read(index)).isEqualTo(current.entries.get(index));
            }
        } else if (choice < 193 && hasEntries) {
            long firstRemovedIndex = Math.max(log.getBaseIndex() + 1, log.getLastIndex() - random.nextInt(25));
            log.truncateSuffix(firstRemovedIndex);
            assertThat(log.getDurableIndex()).isLessThan(firstRemovedIndex);
            startVersion(Math.min(current.durableIndex, firstRemovedIndex - 1))
                    .entries
                    .putAll(current.entries.headMap(firstRemovedIndex));
        } else if (choice < 195) {
            log.prunePrefix(log.getLastIndex() - random.nextInt(100));
        } else if (choice == 195 && random.nextInt(4) == 0) {
            log.reset(Math.max(0, log.getLastIndex() + random.nextInt(-30, 30)), term);
            startVersion(log.getLastIndex());
        } else if (choice == 196) {
            log.saveTermAndVote(++term, 1);
        }
        maxBaseIndex = Math.max(maxBaseIndex, log.getBaseIndex());
    }

    private Version startVersion(long durableIndex) {
        term++;
        versions.add(new Version());
        versions.getLast().durableIndex = durableIndex;
        return versions.getLast();
    }

    private void recordDurability(SegmentedLog log) {
        Version current = versions.getLast();
        long durableIndex = log.getDurableIndex();
        if (durableIndex > current.durableIndex && current.entries.containsKey(durableIndex)) {
            // Once an entry is durable, no version without it may return.
            Entry entry = current.entries.get(durableIndex);
            versions.removeIf(version -> !entry.equals(version.entries.get(durableIndex)));
            versions.forEach(version -> version.durableIndex = Math.max(version.durableIndex, durableIndex));
        }
        if (log.isStateDurable()) {
            durableTerm = log.getCurrentTerm();
        }
    }
}
