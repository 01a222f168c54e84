package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.Region;

/** Consecutive frozen records of one section, and their encoded bytes. One thread at a time uses it. */
final class RecordBatch implements AutoCloseable {
    private static final int MAX_RECORD_COUNT = 1024;
    private static final int RECORDS_BYTES = 128 << 10;
    /** A field's encoding is at most twice as long as the field. */
    private static final int ENCODED_BYTES = 2 * RECORDS_BYTES + RecordCodec.MAX_ENCODED_BYTES;

    private final Region region =
            new Region("record batch", 2 * Section.MAX_RECORD_BYTES + RECORDS_BYTES + ENCODED_BYTES);
    /** The address of space for one record. */
    final long scratch = region.getAddress();

    private final long records = scratch + Section.MAX_RECORD_BYTES;
    /** A source may read a larger record to its target, so space for one follows the records. */
    private final long encoded = records + RECORDS_BYTES + Section.MAX_RECORD_BYTES;

    private int recordBytes;
    /** The offset of each record's encoding, and of the end. */
    private final int[] offsets = new int[MAX_RECORD_COUNT + 1];

    /** The indexes or ids of the records, for a source that reads them later. */
    final int[] indexes = new int[MAX_RECORD_COUNT];

    int recordCount;

    void clearRecords(Section section) {
        recordBytes = section.recordBytes;
        recordCount = 0;
    }

    int getCapacity() {
        return Math.min(MAX_RECORD_COUNT, RECORDS_BYTES / recordBytes);
    }

    long getRecord(int ordinal) {
        return records + (long) ordinal * recordBytes;
    }

    void encodeRecords(RecordCodec codec) {
        for (int ordinal = 0; ordinal < recordCount; ordinal++) {
            offsets[ordinal + 1] = (int) (codec.encodeRecord(getRecord(ordinal), getEncoding(ordinal)) - encoded);
        }
    }

    /** Returns the address of a record's encoding, which ends where that of {@code ordinal + 1} starts. */
    long getEncoding(int ordinal) {
        return encoded + offsets[ordinal];
    }

    @Override
    public void close() {
        region.close();
    }
}
