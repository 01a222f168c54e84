package com.lucerna.exchange.engine.factory;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSorterTest {
    private static final int INDEX_LIMIT = 3 * 70_000 + 1;

    @ParameterizedTest
    @ValueSource(strings = {"few keys", "several windows", "sorted with holes", "sorted within each part"})
    void listsATableOfSeveralPartsByKeyAndIndex(String layout) {
        var random = new SplittableRandom(1);
        long[] keys = IntStream.range(0, INDEX_LIMIT)
                .mapToLong(index -> switch (layout) {
                    case "few keys" -> random.nextLong(RecordSorter.NO_KEY, 5_000);
                    case "several windows" -> random.nextLong(1L << 47);
                    case "sorted with holes" -> index % 3 == 0 ? RecordSorter.NO_KEY : index;
                    default -> (index - 1) % 70_000;
                })
                .toArray();
        int[] expected = IntStream.range(1, INDEX_LIMIT)
                .filter(index -> keys[index] != RecordSorter.NO_KEY)
                .boxed()
                .sorted(Comparator.comparingLong(index -> keys[index]))
                .mapToInt(Integer::intValue)
                .toArray();
        var store = new Store();
        RecordSorter.reserveBuffer(store, INDEX_LIMIT);
        var sorter = new RecordSorter(store, 0, INDEX_LIMIT - 1, INDEX_LIMIT, index -> keys[index]);

        int[] actual = IntStream.generate(sorter::pollIndex)
                .takeWhile(index -> index != Table.NO_INDEX)
                .toArray();
        store.releaseReference();

        assertThat(actual).isEqualTo(expected);
    }
}
