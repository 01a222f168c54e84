package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/** Attributes the gains of a hold to markets, also after a position has closed. A new record frees up to two of earlier holds. */
public final class DriftOffsets {
    /** Beyond this count in one hold, a haircut treats a further realized gain as one from trade prices. */
    static final int MAX_RECORD_COUNT = EngineLimits.MAX_POSITIONS_AND_SWITCHES;

    public final Table table;

    private final long global;

    /** The key is (hold number, sort key). */
    private final SortedIndex index;

    DriftOffsets(Store store, Table treeNodes, long global) {
        this.global = global;
        table = new Table(store, DriftOffsetRecord.LAYOUT, MAX_RECORD_COUNT);
        index = new SortedIndex(treeNodes);
    }

    /** Must be called during a hold. */
    public void addAmount(int accountId, int marketId, long amount) {
        long holdNumber = GlobalRecord.HOLD_NUMBER.get(global);
        long record = findRecordAfter(accountId, marketId - 1);
        if (record == NO_RECORD || DriftOffsetRecord.MARKET_ID.get(record) != marketId) {
            freeRecords(holdNumber, 2);
            if (table.getRecordCount() == MAX_RECORD_COUNT) {
                return;
            }
            record = table.allocateRecord();
            DriftOffsetRecord.HOLD_NUMBER.set(record, holdNumber);
            DriftOffsetRecord.ACCOUNT_ID.set(record, accountId);
            DriftOffsetRecord.MARKET_ID.set(record, marketId);
            index.addEntry(holdNumber, DriftOffsetRecord.getSortKey(record), table.getIndex(record));
        }
        table.prepareWrite(record);
        DriftOffsetRecord.AMOUNT.add(record, amount);
    }

    /** Returns the account's record of the present hold with the lowest market id above {@code marketId}, or no record. */
    public long findRecordAfter(int accountId, int marketId) {
        long record = table.findRecord(index.findHigherValue(
                GlobalRecord.HOLD_NUMBER.get(global), PositionRecord.computeSortKey(accountId, marketId)));
        return record != NO_RECORD && DriftOffsetRecord.ACCOUNT_ID.get(record) == accountId ? record : NO_RECORD;
    }

    /** Frees up to {@code maxCount} records of the holds before {@code endHoldNumber}. */
    void freeRecords(long endHoldNumber, int maxCount) {
        for (int count = 0; count < maxCount && !index.isEmpty() && index.getFirstMajor() < endHoldNumber; count++) {
            table.freeRecord(table.getRecord(index.getFirstValue()));
            index.removeEntry(index.getFirstMajor(), index.getFirstMinor());
        }
    }
}
