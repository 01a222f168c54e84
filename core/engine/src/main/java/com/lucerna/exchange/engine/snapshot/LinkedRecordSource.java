package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.FrozenTable;

/**
 * Lists frozen records by following links. Appending to a list overwrites the last record's link without copying it, so
 * a walk ends by count.
 */
final class LinkedRecordSource implements RecordSource {
    private final FrozenTable table;
    private final Field.Int32 next;
    private int nextIndex;
    private int remainingCount;

    LinkedRecordSource(FrozenTable table, Field.Int32 next) {
        this.table = table;
        this.next = next;
    }

    LinkedRecordSource startList(int firstIndex, int recordCount) {
        nextIndex = firstIndex;
        remainingCount = recordCount;
        return this;
    }

    @Override
    public boolean readNextRecord(long target) {
        if (remainingCount == 0) {
            return false;
        }
        table.readRecord(nextIndex, target);
        nextIndex = next.get(target);
        remainingCount--;
        return true;
    }
}
