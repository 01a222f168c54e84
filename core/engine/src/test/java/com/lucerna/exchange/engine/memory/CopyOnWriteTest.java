package com.lucerna.exchange.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CopyOnWriteTest {
    private static final Layout ROW = new Layout("row", 128);
    private static final Field.Int64 FIRST = ROW.addInt64("first");
    private static final Field.Bytes PADDING = ROW.addBytes("padding", 100);
    private static final Field.Int64 LAST = ROW.addInt64("last");
    private static final int ROW_COUNT = 256;

    @Test
    void readerSeesTheFrozenValuesWhileTheWriterOverwritesThem() throws Exception {
        Store store = new Store();
        Table table = new Table(store, ROW, ROW_COUNT);
        long[] values = new long[ROW_COUNT + 1];
        for (int i = 0; i < ROW_COUNT; i++) {
            table.allocateRecord();
        }
        SplittableRandom random = new SplittableRandom(1);
        for (int freezeCount = 0; freezeCount < 1_000; freezeCount++) {
            long[] expectedValues = values.clone();
            FrozenTable frozen = table.freezeTable(store.openView());
            CompletableFuture<Integer> reader = CompletableFuture.supplyAsync(() -> {
                store.populateAhead();
                int mismatchCount = countMismatches(frozen, expectedValues);
                store.closeView();
                return mismatchCount;
            });
            do {
                int index = 1 + random.nextInt(ROW_COUNT);
                long record = table.getRecord(index);
                if (random.nextBoolean()) {
                    table.freeRecord(record);
                    record = table.allocateRecord();
                }
                table.prepareWrite(record);
                values[index] = random.nextLong();
                FIRST.set(record, values[index]);
                LAST.set(record, values[index]);
                // Spreads the first writes over the time that the reader runs.
                for (int i = 0; i < 10; i++) {
                    Thread.onSpinWait();
                }
            } while (!reader.isDone());
            assertThat(reader.get()).isZero();
        }
        store.releaseReference();
    }

    @Test
    void viewOutlivesItsStoreAndIsExclusive() {
        Store store = new Store();
        Table table = new Table(store, ROW, 1);
        long record = table.allocateRecord();
        FIRST.set(record, 5);
        LAST.set(record, 5);
        FrozenTable frozen = table.freezeTable(store.openView());
        table.freeRecord(record);
        store.releaseReference();

        assertThatThrownBy(store::openView).hasMessageContaining("still open");
        assertThat(countMismatches(frozen, new long[] {0, 5})).isZero();
        assertThat(PADDING.get(record)).containsOnly(0);
        store.closeView();
        assertThat(store.populateAhead()).isZero();
    }

    private static int countMismatches(FrozenTable frozen, long[] expectedValues) {
        int mismatchCount = 0;
        try (Region scratch = new Region("scratch", ROW.getRecordBytes())) {
            for (int i = 0; i < 20 * expectedValues.length; i++) {
                int index = i % expectedValues.length;
                frozen.readRecord(index, scratch.getAddress());
                boolean isEqual = FIRST.get(scratch.getAddress()) == expectedValues[index]
                        && LAST.get(scratch.getAddress()) == expectedValues[index];
                mismatchCount += isEqual ? 0 : 1;
            }
        }
        return mismatchCount;
    }
}
