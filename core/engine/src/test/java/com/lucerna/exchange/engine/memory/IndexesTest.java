package com.lucerna.exchange.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each off-heap structure with a JDK collection under random operations. */
class IndexesTest {
    private static final Layout ROW = new Layout("row", 32);
    private static final Field.Int64 ID = ROW.addInt64("id");
    private static final Field.Int32 NEXT = ROW.addInt32("next");

    private final Store store = new Store();
    private final SplittableRandom random = new SplittableRandom(1);

    @AfterEach
    void releaseStore() {
        store.releaseReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {63, 64, 2_048, 4_095, (1 << 26) - 1})
    void idSetMatchesATreeSet(int maxId) {
        var ids = new IdSet(store, "ids", maxId);
        var expectedIds = new TreeSet<Integer>();
        for (int i = 0; i < 20_000; i++) {
            int id = random.nextInt(20) == 0 ? maxId : random.nextInt(maxId + 1) >>> random.nextInt(20);
            int nextId = Objects.requireNonNullElse(expectedIds.ceiling(id), IdSet.NO_ID);
            assertThat(ids.findIdFrom(id)).isEqualTo(nextId);
            assertThat(ids.containsId(id)).isEqualTo(nextId == id);
            assertThat(ids.findIdFrom(maxId + 1)).isEqualTo(IdSet.NO_ID);
            if (nextId == IdSet.NO_ID || random.nextBoolean()) {
                ids.addId(id);
                expectedIds.add(id);
            } else {
                ids.removeId(nextId);
                expectedIds.remove(nextId);
            }
        }
    }

    @Test
    void indexArrayLeavesTheLastWordOfEachLineUnused() {
        for (int i = 0; i < 10_000; i++) {
            int slotIndex = i < 100 ? i : i < 200 ? Integer.MAX_VALUE - (i - 100) : random.nextInt(Integer.MAX_VALUE);
            assertThat(IndexArray.getSlot(0, slotIndex))
                    .isEqualTo(slotIndex / 15 * 64L + slotIndex % 15 * 4L)
                    .isLessThan(IndexArray.computeBytes(slotIndex + 1L));
        }
    }

    @Test
    void reusesFreedRecordsZeroed() {
        Table table = new Table(store, ROW, 2);
        long first = table.allocateRecord();
        ID.set(first, 7);
        NEXT.set(first, 8);
        table.allocateRecord();
        table.freeRecord(first);

        assertThat(table.getLiveBytes()).isEqualTo(32);
        assertThat(table.allocateRecord()).isEqualTo(first);
        assertThat(ID.get(first)).isZero();
        assertThat(NEXT.get(first)).isZero();
        assertThatThrownBy(table::allocateRecord).hasMessageContaining("region=row is full");
    }

    @Test
    void hashIndexKeepsCollidingEntriesThroughSplitsAndRemovals() {
        HashIndex index = new HashIndex(store, "test", 1 << 20);
        List<Integer> liveValues = new ArrayList<>();
        for (int value = 1; value <= 300_000; value++) {
            index.addEntry(hashValue(value), value);
            liveValues.add(value);
            if (random.nextInt(3) == 0) {
                int removedValue = removeRandomElement(liveValues);
                index.removeEntry(hashValue(removedValue), removedValue);
            }
        }
        List<Integer> foundValues = new ArrayList<>();
        for (int hash : IntStream.rangeClosed(1, 300_000)
                .map(IndexesTest::hashValue)
                .distinct()
                .toArray()) {
            for (long slot = index.findFirstSlot(hash);
                    slot != HashIndex.NO_SLOT;
                    slot = index.findNextSlot(slot, hash)) {
                foundValues.add(HashIndex.getValue(slot));
            }
        }

        assertThat(foundValues.stream().sorted().toList())
                .isEqualTo(liveValues.stream().sorted().toList());
        assertThat(index.getLiveBytes()).isEqualTo(8L * liveValues.size());
    }

    @Test
    void seekIndexFindsTheSuccessorOfAnyKeyInItsOwnList() {
        Layout layout = new Layout("element", 32);
        Field.Int64 key = layout.addInt64("key");
        RecordList list = new RecordList(
                layout.createType(),
                layout.addInt32("head"),
                layout.addInt32("tail"),
                layout.addInt32("previous"),
                layout.addInt32("next"));
        Table table = new Table(store, layout, 1 << 17);
        ListSeekIndex index = new ListSeekIndex(store, table, list, key, key, 1 << 17);
        long[] owners = {table.allocateRecord(), table.allocateRecord(), table.allocateRecord()};
        List<TreeMap<Long, Long>> expectedLists = List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        for (long nextKey = 1; nextKey <= 100_000; nextKey++) {
            int listId = random.nextInt(owners.length);
            TreeMap<Long, Long> expected = expectedLists.get(listId);
            long record = table.allocateRecord();
            key.set(record, nextKey);
            list.appendRecord(table.getAddress(), owners[listId], record);
            index.addRecord(listId, record);
            expected.put(nextKey, record);
            if (random.nextBoolean()) {
                long removed = Objects.requireNonNull(expected.remove(expected.ceilingKey(random.nextLong(nextKey))));
                list.removeRecord(table.getAddress(), owners[listId], removed);
                index.removeRecord(listId, removed);
                table.freeRecord(removed);
            }
            long searchKey = random.nextLong(-1, nextKey + 2);
            Map.Entry<Long, Long> successor = expected.higherEntry(searchKey);
            assertThat(index.findFirstAbove(listId, owners[listId], searchKey))
                    .isEqualTo(successor == null ? Table.NO_RECORD : successor.getValue());
        }
    }

    @Test
    void heapYieldsItsEntriesInKeyOrder() {
        Table pages = PagedHeap.createPageTable(store, 1 << 16, 1);
        PagedHeap heap = new PagedHeap(pages);
        for (int roundIndex = 0; roundIndex < 3; roundIndex++) {
            heap.discardEntries();
            pages.discardRecords();
            TreeMap<Long, Integer> expected = new TreeMap<>();
            for (int minor = 1; minor < 1 << 16; minor++) {
                long major = random.nextInt(-50, 50);
                heap.addEntry(major, minor, -minor);
                expected.put((major << 32) + minor, -minor);
                while (!expected.isEmpty() && random.nextInt(4 - roundIndex) == 0) {
                    assertThat(heap.getValue(0))
                            .isEqualTo(expected.pollFirstEntry().getValue());
                    heap.removeFirstEntry();
                }
                assertThat(heap.isEmpty()).isEqualTo(expected.isEmpty());
            }
        }
    }

    @Test
    void idIndexFindsExactlyTheLiveIds() {
        Table table = new Table(store, ROW, 1 << 20);
        SequentialIdIndex index = new SequentialIdIndex(store, table, ID, NEXT, 1 << 20);
        Map<Long, Long> recordById = new HashMap<>();
        List<Long> liveIds = new ArrayList<>();
        for (long id = 1; id <= 200_000; id++) {
            long record = table.allocateRecord();
            ID.set(record, id);
            index.addRecord(record);
            recordById.put(id, record);
            liveIds.add(id);
            if (random.nextInt(10) != 0) {
                long removedRecord = recordById.remove(removeRandomElement(liveIds));
                index.removeRecord(removedRecord);
                table.freeRecord(removedRecord);
            }
        }
        for (long id = -5; id <= 200_005; id++) {
            assertThat(index.findRecord(id)).isEqualTo(recordById.getOrDefault(id, Table.NO_RECORD));
        }
    }

    @Test
    void sortedIndexMatchesTreeMap() {
        SortedIndex index = new SortedIndex(SortedIndex.createNodeTable(store, 1 << 20));
        TreeMap<Integer, Integer> expected = new TreeMap<>();
        for (int value = 1; value <= 100_000; value++) {
            int key = value % 7 == 0 && !expected.isEmpty() ? expected.firstKey() : random.nextInt(-2_000, 2_000);
            if (expected.remove(key) != null) {
                index.removeEntry(key >> 3, key & 7);
            } else {
                expected.put(key, value);
                index.addEntry(key >> 3, key & 7, value);
            }
            Map.Entry<Integer, Integer> higher = expected.higherEntry(key);
            assertThat(index.findHigherValue(key >> 3, key & 7)).isEqualTo(higher == null ? 0 : higher.getValue());
            assertThat(index.getFirstValue())
                    .isEqualTo(expected.isEmpty() ? 0 : expected.firstEntry().getValue());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 45, 56})
    void sorterListsIndexesByKey(int keyBits) {
        long[] keys = random.longs(0, 1L << keyBits).distinct().limit(5_000).toArray();
        keys[17] = RecordSorter.NO_KEY;
        List<Integer> actualIndexes = new ArrayList<>();
        RecordSorter.reserveBuffer(store, keys.length);
        RecordSorter sorter = new RecordSorter(store, 0, keys.length, keys.length, index -> keys[index]);
        for (int index; (index = sorter.pollIndex()) != Table.NO_INDEX; ) {
            actualIndexes.add(index);
        }

        assertThat(actualIndexes)
                .isEqualTo(IntStream.range(1, keys.length)
                        .filter(index -> index != 17)
                        .boxed()
                        .sorted(Comparator.comparingLong(index -> keys[index]))
                        .toList());
    }

    /** Gives three consecutive values the same hash. */
    private static int hashValue(int value) {
        return (int) HashIndex.mixKey(5, value / 3);
    }

    private <T> T removeRandomElement(List<T> elements) {
        int index = random.nextInt(elements.size());
        T element = elements.set(index, elements.getLast());
        elements.removeLast();
        return element;
    }
}
