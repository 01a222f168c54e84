package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

/**
 * A doubly linked list whose links are fields of a table's records, and whose ends are fields of an owner record. The
 * fields are derived state: no method calls {@link Table#prepareWrite}.
 */
public record RecordList(Field.Int32 head, Field.Int32 tail, Field.Int32 previous, Field.Int32 next) {
    public void appendRecord(Table table, long owner, long record) {
        int index = table.getIndex(record);
        int tailIndex = tail.get(owner);
        previous.set(record, tailIndex);
        next.set(record, NO_INDEX);
        if (tailIndex == NO_INDEX) {
            head.set(owner, index);
        } else {
            next.set(table.getRecord(tailIndex), index);
        }
        tail.set(owner, index);
    }

    public void removeRecord(Table table, long owner, long record) {
        int previousIndex = previous.get(record);
        int nextIndex = next.get(record);
        if (previousIndex == NO_INDEX) {
            head.set(owner, nextIndex);
        } else {
            next.set(table.getRecord(previousIndex), nextIndex);
        }
        if (nextIndex == NO_INDEX) {
            tail.set(owner, previousIndex);
        } else {
            previous.set(table.getRecord(nextIndex), previousIndex);
        }
    }

    /** Returns the first record, or {@link Table#NO_RECORD}. */
    public long findFirst(Table table, long owner) {
        return table.findRecord(head.get(owner));
    }

    /** Returns the record after {@code record}, or {@link Table#NO_RECORD}. */
    public long findNext(Table table, long record) {
        return table.findRecord(next.get(record));
    }

    /** Queues what {@link #appendRecord} writes besides the owner and the new record. */
    public void queueTail(PrefetchQueue queue, Table table, long owner) {
        queue.addRecord(table.getRecord(tail.get(owner)));
    }

    /** Queues what {@link #removeRecord} writes besides the owner. Any record of the table is allowed. */
    public void queueNeighbours(PrefetchQueue queue, Table table, long record) {
        queue.addRecord(table.getRecord(previous.get(record)));
        queue.addRecord(table.getRecord(next.get(record)));
    }
}
