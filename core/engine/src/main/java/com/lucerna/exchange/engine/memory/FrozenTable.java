package com.lucerna.exchange.engine.memory;

/**
 * A table as of a freeze, which any threads may read while the matching thread writes.
 *
 * @param indexLimit one more than the highest index at the freeze
 */
public record FrozenTable(Store store, long viewPosition, long baseAddress, int recordBytes, int indexLimit) {
    /** Copies the record at {@code index} to the address {@code target}. A free record reads as zeros. */
    public void readRecord(int index, long target) {
        store.readFrozenRecord(viewPosition, getLiveRecord(index), recordBytes, target);
    }

    /** Copies only the first {@code byteCount} bytes of the record, a multiple of 8. */
    public void readPrefix(int index, int byteCount, long target) {
        store.readFrozenRecord(viewPosition, getLiveRecord(index), byteCount, target);
    }

    /** Returns the address of the live record, for prefetching. */
    public long getLiveRecord(int index) {
        return baseAddress + (long) index * recordBytes;
    }
}
