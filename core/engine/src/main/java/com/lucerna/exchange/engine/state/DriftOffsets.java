package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/**
 * Attributes the gains of a hold to markets, also after a position has closed. A record has the index of its position's record, which
 * {@link PositionSweeper} therefore keeps during the hold. The records of earlier holds are overwritten.
 */
public final class DriftOffsets {
    /** Beyond this count in one hold, a haircut treats a further realized gain as one from trade prices. */
    private static final int MAX_OFFSET_COUNT = EngineLimits.MAX_POSITIONS_AND_SWITCHES;

    public final Table table;

    private final Table positions;
    private final long global;

    /** The hold whose offsets {@link #offsetCount} counts. */
    private long countedHoldNumber;

    private int offsetCount;

    DriftOffsets(Store store, Table positions, long global) {
        this.positions = positions;
        this.global = global;
        table = new Table(store, DriftOffsetRecord.LAYOUT, EngineLimits.MAX_POSITIONS);
    }

    /** Must be called during a hold. */
    public void addAmount(long position, long amount) {
        long holdNumber = GlobalRecord.HOLD_NUMBER.get(global);
        long record = table.claimRecord(positions.getIndex(position));
        if (DriftOffsetRecord.HOLD_NUMBER.get(record) == holdNumber) {
            DriftOffsetRecord.AMOUNT.add(record, amount);
            return;
        }
        offsetCount = countedHoldNumber == holdNumber ? offsetCount : 0;
        countedHoldNumber = holdNumber;
        if (offsetCount < MAX_OFFSET_COUNT) {
            offsetCount++;
            DriftOffsetRecord.HOLD_NUMBER.set(record, holdNumber);
            DriftOffsetRecord.ACCOUNT_ID.set(record, PositionRecord.ACCOUNT_ID.get(position));
            DriftOffsetRecord.MARKET_ID.set(record, PositionRecord.MARKET_ID.get(position));
            DriftOffsetRecord.AMOUNT.set(record, amount);
        }
    }

    /** Returns the position's record of the present hold, or no record, as always outside a hold. */
    public long findRecord(int positionIndex) {
        boolean isPresent = GlobalRecord.HOLD_STAGE.get(global) != 0
                && positionIndex < table.getIndexLimit()
                && DriftOffsetRecord.HOLD_NUMBER.get(table.getRecord(positionIndex))
                        == GlobalRecord.HOLD_NUMBER.get(global);
        return isPresent ? table.getRecord(positionIndex) : NO_RECORD;
    }

    public void prefetchRecord(int positionIndex) {
        if (positionIndex < table.getIndexLimit()) {
            Prefetcher.touchRecord(table.getRecord(positionIndex));
        }
    }

    /** Prepares a return to rules without drift offsets. */
    void clearRecords() {
        offsetCount = 0;
        for (int index = 1; index < table.getIndexLimit(); index++) {
            DriftOffsetRecord.HOLD_NUMBER.set(table.claimRecord(index), 0);
        }
    }
}
