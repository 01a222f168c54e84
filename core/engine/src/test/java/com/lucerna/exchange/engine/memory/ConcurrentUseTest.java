package com.lucerna.exchange.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The structures that all workers of a pool change at once. */
final class ConcurrentUseTest {
    private static final int WORKER_COUNT = 4;
    private static final int ENTRY_COUNT = 400_000;

    private final Store store = new Store();
    private final WorkerPool pool = new WorkerPool(WORKER_COUNT);

    @AfterEach
    void closeResources() {
        pool.close();
        store.releaseReference();
    }

    @Test
    void workersAllocateDistinctRecordsAndLoseNone() {
        Table table = new Table(store, new Layout("record", 32), 2 * ENTRY_COUNT);
        long[] records = new long[ENTRY_COUNT];
        runConcurrently(workerIndex -> {
            for (int i = workerIndex; i < ENTRY_COUNT; i += WORKER_COUNT) {
                long spare = table.allocateRecord();
                records[i] = table.allocateRecord();
                table.freeRecord(spare);
            }
        });
        assertThat(Arrays.stream(records).distinct().count()).isEqualTo(ENTRY_COUNT);
        assertThat(table.getRecordCount()).isEqualTo(ENTRY_COUNT);

        runConcurrently(workerIndex -> Arrays.stream(
                        records,
                        workerIndex * ENTRY_COUNT / WORKER_COUNT,
                        (workerIndex + 1) * ENTRY_COUNT / WORKER_COUNT)
                .forEach(table::freeRecord));
        int indexLimit = table.getIndexLimit();
        assertThat(IntStream.range(1, indexLimit)
                        .mapToLong(_ -> table.allocateRecord())
                        .distinct()
                        .count())
                .isEqualTo(indexLimit - 1);
        assertThat(table.getIndexLimit()).isEqualTo(indexLimit);
    }

    @Test
    void workersSplitTheSegmentsOfTheirPartitions() {
        HashIndex index = new HashIndex(store, "index", ENTRY_COUNT);
        index.separatePartitions();
        runConcurrently(
                workerIndex -> listValues(workerIndex).forEach(value -> index.addEntry(hashValue(value), value)));
        assertThat(index.getLiveBytes()).isEqualTo((long) ENTRY_COUNT * HashIndex.ENTRY_BYTES);
        // The removal of a lost entry throws.
        runConcurrently(
                workerIndex -> listValues(workerIndex).forEach(value -> index.removeEntry(hashValue(value), value)));
        assertThat(index.getLiveBytes()).isZero();
    }

    @Test
    void aFailureEndsTheWaitsOfTheOtherWorkers() {
        assertThatThrownBy(() -> pool.runPhase(workerIndex -> {
                    if (workerIndex == 2) {
                        throw new ArithmeticException("planted");
                    }
                    for (int spinCount = 0; ; spinCount++) {
                        pool.pauseWait(spinCount);
                    }
                }))
                .hasRootCauseMessage("planted");
    }

    private void runConcurrently(IntConsumer task) {
        store.beginConcurrentUse();
        pool.runPhase(task);
        store.endConcurrentUse(WORKER_COUNT);
    }

    private static IntStream listValues(int workerIndex) {
        return IntStream.rangeClosed(1, ENTRY_COUNT)
                .filter(value -> Math.floorMod(hashValue(value), WORKER_COUNT) == workerIndex);
    }

    private static int hashValue(int value) {
        return (int) HashIndex.mixKey(1, value);
    }
}
