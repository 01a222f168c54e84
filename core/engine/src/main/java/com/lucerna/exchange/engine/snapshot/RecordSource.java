package com.lucerna.exchange.engine.snapshot;

/** Lists the frozen records of one section in canonical order. */
interface RecordSource {
    /** Copies the next record to the address {@code target}, or returns false after the last. */
    boolean readNextRecord(long target);
}
