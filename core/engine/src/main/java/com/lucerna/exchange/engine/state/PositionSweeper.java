package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.Table;

/**
 * Frees the position records that hold nothing, so that memory follows the positions in use and not the pairs of account
 * and market that were ever tried. A pass starts when the table has doubled, so the amortized cost of a record is constant.
 */
public final class PositionSweeper {
    /** A smaller table is never swept, which spares its accounts the allocation of a record for each first order. */
    private static final int MIN_RECORD_COUNT = 1 << 20;

    private static final int BASE_RECORDS_PER_BATCH = 64;
    /** A command that creates a record has at least 16 bytes, so the table grows by at most 1/7 during a pass. */
    private static final int INPUT_BYTES_PER_RECORD = 2;

    private static final int GROUP_SIZE = 128;

    private final AccountState accounts;
    private final DriftOffsets driftOffsets;
    private final long[] unusedPositions = new long[GROUP_SIZE];
    private int thresholdCount = MIN_RECORD_COUNT;
    /** The next index to visit, downward, or {@code NO_INDEX} between passes. */
    private int cursor = NO_INDEX;

    PositionSweeper(AccountState accounts, DriftOffsets driftOffsets) {
        this.driftOffsets = driftOffsets;
        this.accounts = accounts;
    }

    /** Must end each batch. */
    public void sweepSlice(int inputBytes) {
        if (cursor == NO_INDEX && accounts.positions.getRecordCount() >= thresholdCount) {
            cursor = accounts.positions.getIndexLimit() - 1;
        }
        if (cursor != NO_INDEX) {
            sweepRecords(BASE_RECORDS_PER_BATCH + inputBytes / INPUT_BYTES_PER_RECORD);
        }
    }

    /** Runs a whole pass. */
    public void sweepTable() {
        cursor = accounts.positions.getIndexLimit() - 1;
        sweepRecords(cursor);
    }

    private void sweepRecords(int maxCount) {
        for (int endIndex = Math.max(NO_INDEX, cursor - maxCount); cursor > endIndex; ) {
            sweepGroup(Math.max(endIndex, cursor - GROUP_SIZE));
        }
        thresholdCount = Math.clamp(
                2L * accounts.positions.getRecordCount(), MIN_RECORD_COUNT, EngineLimits.MAX_POSITIONS / 4 * 3);
    }

    /** Frees in stages, so that the cache misses of different records overlap. */
    private void sweepGroup(int endIndex) {
        int unusedCount = 0;
        for (; cursor > endIndex; cursor--) {
            long position = accounts.getPositionAt(cursor);
            if (isUnused(position) && driftOffsets.findRecord(cursor) == Table.NO_RECORD) {
                unusedPositions[unusedCount++] = position;
                AccountRecord.prefetchBothLines(getAccount(position));
            }
        }
        for (int i = 0; i < unusedCount; i++) {
            PositionDirectories.prefetchSlot(
                    getAccount(unusedPositions[i]), PositionRecord.MARKET_ID.get(unusedPositions[i]));
        }
        for (int i = 0; i < unusedCount; i++) {
            accounts.freePosition(unusedPositions[i]);
        }
    }

    private long getAccount(long position) {
        return accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position));
    }

    private boolean isUnused(long position) {
        // Account 0 has no positions, so that id marks a free record.
        return PositionRecord.ACCOUNT_ID.get(position) != 0
                && !PositionRecord.hasOpenOrders(position)
                && !PositionRecord.hasEncodedState(position);
    }
}
