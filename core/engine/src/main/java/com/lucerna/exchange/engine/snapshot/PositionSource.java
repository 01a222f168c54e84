package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.state.AccountExtensionRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.PositionRecord;
import org.agrona.UnsafeApi;

/** Lists the positions by account and market. The row of an account's market 0 also carries its gain offset. */
final class PositionSource implements RecordSource {
    private static final int RECORD_BYTES = PositionRecord.LAYOUT.getRecordBytes();

    private final RecordSource positions;
    private final RecordSource extensions;
    // The next record of each source.
    private final long position;
    private final long extension;
    private boolean hasPosition;
    private boolean hasExtension;

    PositionSource(FrozenTable positionTable, FrozenTable extensionTable, long scratch) {
        position = scratch + RECORD_BYTES;
        extension = position + RECORD_BYTES;
        positions = new SortedRecordSource(
                positionTable,
                scratch,
                RECORD_BYTES,
                record -> PositionRecord.hasEncodedState(record)
                        ? PositionRecord.getSortKey(record)
                        : RecordSorter.NO_KEY);
        extensions = new SortedRecordSource(
                extensionTable,
                positionTable.indexLimit(),
                scratch,
                extensionTable.recordBytes(),
                record -> hasGainOffset(record) ? AccountExtensionRecord.ACCOUNT_ID.get(record) : RecordSorter.NO_KEY);
        hasPosition = positions.readNextRecord(position);
        hasExtension = extensions.readNextRecord(extension);
    }

    /** Moves the extension's fields out of a decoded row of market 0. */
    static void unpackExtension(AccountState accounts, long row) {
        if (PositionRecord.RANKING_NUMBER.get(row) != 0) {
            long extension = accounts.claimExtension(PositionRecord.ACCOUNT_ID.get(row));
            AccountExtensionRecord.HOLD_NUMBER.set(extension, PositionRecord.RANKING_NUMBER.get(row));
            AccountExtensionRecord.GAIN_OFFSET.set(extension, PositionRecord.RANKING_SCORE.get(row));
            PositionRecord.RANKING_NUMBER.set(row, 0);
            PositionRecord.RANKING_SCORE.set(row, 0);
        }
    }

    @Override
    public boolean readNextRecord(long target) {
        if (!hasPosition && !hasExtension) {
            return false;
        }
        int accountId = hasExtension ? AccountExtensionRecord.ACCOUNT_ID.get(extension) : Integer.MAX_VALUE;
        if (hasPosition && PositionRecord.getSortKey(position) <= PositionRecord.computeSortKey(accountId, 0)) {
            UnsafeApi.copyMemory(position, target, RECORD_BYTES);
            hasPosition = positions.readNextRecord(position);
        } else {
            UnsafeApi.setMemory(target, RECORD_BYTES, (byte) 0);
            PositionRecord.ACCOUNT_ID.set(target, accountId);
        }
        if (PositionRecord.ACCOUNT_ID.get(target) == accountId) {
            PositionRecord.RANKING_NUMBER.set(target, AccountExtensionRecord.HOLD_NUMBER.get(extension));
            PositionRecord.RANKING_SCORE.set(target, AccountExtensionRecord.GAIN_OFFSET.get(extension));
            hasExtension = extensions.readNextRecord(extension);
        }
        return true;
    }

    private static boolean hasGainOffset(long extension) {
        return AccountExtensionRecord.HOLD_NUMBER.get(extension) != 0;
    }
}
