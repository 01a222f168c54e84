package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Prefetcher;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Each account's positions as contiguous rows, sorted by market id, so that a sum over them reads four positions from one cache line. A
 * row exists while it has lots or an exposure. The rows are stored in the account's {@link PositionDirectories directory}, and are
 * derived state. The address of a row is valid until the account's next fill, order or new position record.
 */
public final class PositionRows {
    public static final int ROW_BYTES = 16;

    public static final Field.Uint16 MARKET_ID = new Field.Uint16("marketId", 0);
    /** The chosen leverage or 0. It and the exposure are valid only with {@link MarginSums#hasExposureRows}. */
    public static final Field.Uint16 LEVERAGE = new Field.Uint16("leverage", 2);
    // Bytes 4 to 7 are zero, which Prefetcher.touchRecord requires of byte 7.
    public static final Field.Int32 LOTS = new Field.Int32("lots", 8);
    /** See {@link PositionRecord#getExposureLots}. It is 0 while the sums are bounds. */
    public static final Field.Uint32 EXPOSURE_LOTS = new Field.Uint32("exposureLots", 12);

    /** Beyond this the processor's own prefetcher has detected the sequential reads. */
    private static final int MAX_PREFETCHED_BYTES = 32 * BitUtil.CACHE_LINE_LENGTH;

    private PositionRows() {}

    public static long getFirstRow(long account) {
        return PositionDirectories.getRowsAddress(AccountRecord.DIRECTORY.get(account));
    }

    /** Returns the address after the account's last row. */
    public static long getEndRow(long account) {
        return getFirstRow(account) + (long) AccountRecord.ROW_COUNT.get(account) * ROW_BYTES;
    }

    /** Returns the row of the nonzero position with the lowest market id, or no record. */
    public static long findFirstNonzeroRow(long account) {
        return findNonzeroRowFrom(account, getFirstRow(account));
    }

    public static long findNextNonzeroRow(long account, long row) {
        return findNonzeroRowFrom(account, row + ROW_BYTES);
    }

    /** Returns the row of the first nonzero position in a market above {@code marketId}, or no record. */
    static long findNonzeroRowAfter(long account, int marketId) {
        return findNonzeroRowFrom(account, searchRow(account, marketId + 1));
    }

    private static long findNonzeroRowFrom(long account, long firstRow) {
        for (long row = firstRow, endRow = getEndRow(account); row < endRow; row += ROW_BYTES) {
            if (LOTS.get(row) != 0) {
                return row;
            }
        }
        return NO_RECORD;
    }

    /** Returns the first row whose market id is at least {@code marketId}, or the end row. */
    private static long searchRow(long account, int marketId) {
        long row = getFirstRow(account);
        for (int count = AccountRecord.ROW_COUNT.get(account); count > 0; count >>>= 1) {
            int isBelowMask = (MARKET_ID.get(row + (long) (count >>> 1) * ROW_BYTES) - marketId) >> 31;
            row += (long) (((count + 1) >>> 1) & isBelowMask) * ROW_BYTES;
        }
        return row;
    }

    /** Returns the market's row, which it inserts with zero values if needed. The account must have a position record in the market. */
    static long claimRow(long account, int marketId) {
        long row = searchRow(account, marketId);
        long endRow = getEndRow(account);
        if (row == endRow || MARKET_ID.get(row) != marketId) {
            UnsafeApi.copyMemory(row, row + ROW_BYTES, endRow - row);
            initializeRow(account, row, marketId);
        }
        return row;
    }

    /** Like {@link #claimRow}, but it first tries the position's {@link PositionRecord#ROW_HINT}, which saves the search's cache misses. */
    static long claimHintedRow(long account, long position) {
        int marketId = PositionRecord.MARKET_ID.get(position);
        long row = getHintedRow(account, position);
        if (row >= getEndRow(account) || MARKET_ID.get(row) != marketId) {
            row = claimRow(account, marketId);
            PositionRecord.ROW_HINT.set(position, (int) ((row - getFirstRow(account)) / ROW_BYTES) & 0xFF);
        }
        return row;
    }

    private static long getHintedRow(long account, long position) {
        return getFirstRow(account) + (long) PositionRecord.ROW_HINT.get(position) * ROW_BYTES;
    }

    /** Returns a new row with zero values. {@code marketId} must exceed that of every row. */
    static long appendRow(long account, int marketId) {
        long row = getEndRow(account);
        initializeRow(account, row, marketId);
        return row;
    }

    private static void initializeRow(long account, long row, int marketId) {
        UnsafeApi.putLong(row, 0);
        UnsafeApi.putLong(row + Long.BYTES, 0);
        MARKET_ID.set(row, marketId);
        AccountRecord.ROW_COUNT.add(account, 1);
    }

    static void removeRowIfEmpty(long account, long row) {
        if (LOTS.get(row) == 0 && EXPOSURE_LOTS.get(row) == 0) {
            removeRow(account, row);
        }
    }

    /** Leaves only the rows of nonzero positions. */
    static void clearExposures(long account) {
        long endRow = getEndRow(account);
        AccountRecord.ROW_COUNT.set(account, 0);
        for (long row = getFirstRow(account); row < endRow; row += ROW_BYTES) {
            int lots = LOTS.get(row);
            if (lots != 0) {
                LOTS.set(appendRow(account, MARKET_ID.get(row)), lots);
            }
        }
    }

    /** Removes the market's row, if there is one. */
    static void removeMarket(long account, int marketId) {
        long row = searchRow(account, marketId);
        if (row < getEndRow(account) && MARKET_ID.get(row) == marketId) {
            removeRow(account, row);
        }
    }

    private static void removeRow(long account, long row) {
        AccountRecord.ROW_COUNT.add(account, -1);
        UnsafeApi.copyMemory(row + ROW_BYTES, row, getEndRow(account) - row);
    }

    /** Starts loading the account's rows. It reads both cache lines of the account. */
    public static void prefetchRows(long account) {
        long firstRow = getFirstRow(account);
        long endRow = Math.min(getEndRow(account), firstRow + MAX_PREFETCHED_BYTES);
        for (long row = firstRow; row < endRow; row += BitUtil.CACHE_LINE_LENGTH) {
            Prefetcher.touchRecord(row);
        }
    }

    /** Starts loading the probable row of one of the account's positions, or all rows for an insertion. It reads both cache lines of both records. */
    public static void prefetchHintedRow(long account, long position) {
        long row = getHintedRow(account, position);
        if (row < getEndRow(account) && PositionRecord.LOTS.get(position) != 0) {
            Prefetcher.touchRecord(row);
        } else {
            prefetchRows(account);
        }
    }
}
