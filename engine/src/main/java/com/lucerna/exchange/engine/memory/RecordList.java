package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
/**
 * A doubly linked list of a table's records, whose ends are fields of an owner record. The links are not in the records
 * but in the table's dense array of them, because a removal writes to both neighbours and reads nothing else of them.
 * Links and ends are derived state: no method calls {@link Table#prepareWrite}.
 */
public record RecordList(Field.Int32 head, Field.Int32 tail, Field.Int32 previous, Field.Int32 next) {
    /** Creates the first ({@code listIndex} 0) or second (1) list that a record of a linked table can be in. */
    public RecordList(Field.Int32 head, Field.Int32 tail, int listIndex) {
        this(
                head,
                tail,
                new Field.Int32("previous", 2 * listIndex * Integer.BYTES),
                new Field.Int32("next", (2 * listIndex + 1) * Integer.BYTES));
    }

    public void appendRecord(Table table, long owner, long record) {
        int index = table.getIndex(record);
        int tailIndex = tail.get(owner);
        previous.set(table.getLinks(index), tailIndex);
        next.set(table.getLinks(index), NO_INDEX);
        if (tailIndex == NO_INDEX) {
            head.set(owner, index);
        } else {
            next.set(table.getLinks(tailIndex), index);
        }
        tail.set(owner, index);
    }

    public void removeRecord(Table table, long owner, long record) {
        long links = table.getLinks(table.getIndex(record));
        int previousIndex = previous.get(links);
        int nextIndex = next.get(links);
        if (previousIndex == NO_INDEX) {
            head.set(owner, nextIndex);
        } else {
            next.set(table.getLinks(previousIndex), nextIndex);
        }
        if (nextIndex == NO_INDEX) {
            tail.set(owner, previousIndex);
        } else {
            previous.set(table.getLinks(nextIndex), previousIndex);
        }
    }

    /** Returns the first record, or {@link Table#NO_RECORD}. */
    public long findFirst(Table table, long owner) {
        return table.findRecord(head.get(owner));
    }

    /** Returns the record after {@code record}, or {@link Table#NO_RECORD}. */
    public long findNext(Table table, long record) {
        return table.findRecord(next.get(table.getLinks(table.getIndex(record))));
    }

    /** Queues what {@link #appendRecord} writes besides the owner and the new record's links. */
    public void queueTail(PrefetchQueue queue, Table table, long owner) {
        table.queueLinks(queue, tail.get(owner));
    }

    /** Queues what {@link #removeRecord} writes besides the owner. Any record of the table is allowed. */
    public void queueNeighbours(PrefetchQueue queue, Table table, long record) {
        long links = table.getLinks(table.getIndex(record));
        table.queueLinks(queue, previous.get(links));
        table.queueLinks(queue, next.get(links));
    }
}
