package com.lucerna.exchange.engine.snapshot;

/** Lists the frozen records of one section in canonical order. */
interface RecordSource {
    /** Copies the next record to the address {@code target}, or returns false after the last. */
    boolean readNextRecord(long target);

    /**
     * Assigns the next records to an empty batch, which stays below its capacity only after the last record. Returns the rest of
     * the work of copying them, which any thread may run, and which may drop some of them.
     */
    default Runnable claimRecords(RecordBatch batch) {
        int capacity = batch.getCapacity();
        while (batch.recordCount < capacity && readNextRecord(batch.getRecord(batch.recordCount))) {
            batch.recordCount++;
        }
        return () -> {};
    }
}
