package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.SharedTasks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills chunks with the records of one section at a time. Shared tasks read and encode batches ahead, and the owning thread
 * appends them in order, so the bytes do not depend on the threads.
 */
final class SectionEncoder implements AutoCloseable {
    private static final int MAX_PENDING_BATCH_COUNT = 96;

    private final SharedTasks tasks;
    private final List<RecordBatch> pendingBatches = new ArrayList<>();
    private final List<RecordBatch> freeBatches = new ArrayList<>();
    /** Null once a batch has claimed its last record. */
    private @Nullable RecordSource source;
    /** The records of the first pending batch that are in a chunk. */
    private int appendedCount;

    SectionEncoder(SharedTasks tasks) {
        this.tasks = tasks;
    }

    boolean isSectionOpen() {
        return source != null || !pendingBatches.isEmpty();
    }

    void openSection(RecordSource records) {
        source = records;
    }

    /** Appends records until {@code chunk} is full or the section ends. */
    void fillChunk(Section section, ChunkBuffer chunk, StateAuditor auditor) {
        while (isSectionOpen() && !chunk.isFull()) {
            submitBatches(section, chunk.getCodec());
            tasks.awaitTasks(pendingBatches.size() - 1);
            RecordBatch batch = pendingBatches.getFirst();
            for (int endOrdinal = chunk.appendRecords(batch, appendedCount);
                    appendedCount < endOrdinal;
                    appendedCount++) {
                auditor.addRecord(section, batch.getRecord(appendedCount));
            }
            if (appendedCount == batch.recordCount) {
                freeBatches.add(pendingBatches.removeFirst());
                appendedCount = 0;
            }
        }
    }

    private void submitBatches(Section section, RecordCodec codec) {
        while (source != null && pendingBatches.size() < MAX_PENDING_BATCH_COUNT) {
            RecordBatch batch = freeBatches.isEmpty() ? new RecordBatch() : freeBatches.removeLast();
            pendingBatches.add(batch);
            batch.clearRecords(section);
            Runnable copier = source.claimRecords(batch);
            if (batch.recordCount < batch.getCapacity()) {
                source = null;
            }
            tasks.submitTask(() -> {
                copier.run();
                batch.encodeRecords(codec);
            });
        }
    }

    @Override
    public void close() {
        tasks.cancelTasks();
        pendingBatches.forEach(RecordBatch::close);
        freeBatches.forEach(RecordBatch::close);
    }
}
