package com.lucerna.exchange.engine.memory;

/**
 * Converts between the indexes and the addresses of a {@link Table}'s records, given {@link Table#getAddress()}. The
 * order path uses a {@code static final} instance, whose shift the JIT compiler folds, and keeps the address in a field
 * of its own: following a reference to the table would cost a collector barrier and a null check each time.
 */
public record RecordType(int recordShift) {
    public long getRecord(long tableAddress, int index) {
        return tableAddress + ((long) index << recordShift);
    }

    /** Like {@link #getRecord}, but maps {@link Table#NO_INDEX} to {@link Table#NO_RECORD}. */
    public long findRecord(long tableAddress, int index) {
        return index == Table.NO_INDEX ? Table.NO_RECORD : getRecord(tableAddress, index);
    }

    public int getIndex(long tableAddress, long record) {
        return (int) ((record - tableAddress) >>> recordShift);
    }
}
