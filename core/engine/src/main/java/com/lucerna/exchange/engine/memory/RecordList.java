package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

/**
 * A doubly linked list whose links are fields of a table's records, and whose ends are fields of an owner record. The
 * fields are derived state: no method calls {@link Table#prepareWrite}.
 */
public record RecordList(RecordType type, Field.Int32 head, Field.Int32 tail, Field.Int32 previous, Field.Int32 next) {
    public void appendRecord(long tableAddress, long owner, long record) {
        int index = type.getIndex(tableAddress, record);
        int tailIndex = tail.get(owner);
        previous.set(record, tailIndex);
        next.set(record, NO_INDEX);
        if (tailIndex == NO_INDEX) {
            head.set(owner, index);
        } else {
            next.set(type.getRecord(tableAddress, tailIndex), index);
        }
        tail.set(owner, index);
    }

    public void removeRecord(long tableAddress, long owner, long record) {
        int previousIndex = previous.get(record);
        int nextIndex = next.get(record);
        if (previousIndex == NO_INDEX) {
            head.set(owner, nextIndex);
        } else {
            next.set(type.getRecord(tableAddress, previousIndex), nextIndex);
        }
        if (nextIndex == NO_INDEX) {
            tail.set(owner, previousIndex);
        } else {
            previous.set(type.getRecord(tableAddress, nextIndex), previousIndex);
        }
    }

    /** Returns the first record, or {@link Table#NO_RECORD}. */
    public long findFirst(long tableAddress, long owner) {
        return type.findRecord(tableAddress, head.get(owner));
    }

    /** Returns the record after {@code record}, or {@link Table#NO_RECORD}. */
    public long findNext(long tableAddress, long record) {
        return type.findRecord(tableAddress, next.get(record));
    }

    /** Prefetches what {@link #appendRecord} writes besides the owner and the new record. */
    public void prefetchTail(long tableAddress, long owner) {
        Prefetcher.touchRecord(type.getRecord(tableAddress, tail.get(owner)));
    }

    /** Prefetches what {@link #removeRecord} writes besides the owner. Any record of the table is allowed. */
    public void prefetchNeighbours(long tableAddress, long record) {
        int previousIndex = previous.get(record);
        int nextIndex = next.get(record);
        Prefetcher.touchRecord(type.getRecord(tableAddress, previousIndex));
        Prefetcher.touchRecord(type.getRecord(tableAddress, nextIndex));
    }
}
