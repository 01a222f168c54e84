package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.IndexArray;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Accounts, addressed by id, and their positions, found through a directory with a slot for each (account, market). A
 * position record is created on first use and is never freed.
 */
public final class Accounts {
    /** The result of {@link #findNextPositionMarketId} after the last position. */
    public static final int NO_MARKET = 0;

    private static final long DIRECTORY_BYTES = IndexArray.computeBytes(EngineLimits.MAX_MARKET_ID + 1);

    // How many ids share about 4 KiB of each table.
    private static final int RECORDS_PER_PAGE = 32;
    private static final int DIRECTORIES_PER_PAGE = 4;

    public final Table table;
    public final Table positions;

    private final Region directories;
    private final long directoriesAddress;
    private final long accountsAddress;
    private final long positionsAddress;
    private int accountCount;
    /** The pages of both tables that hold an account. */
    private long pageBytes;
    /** One bit for each id that has an account. */
    private long[] idBits = new long[1];

    Accounts(Store store) {
        table = new Table(store, AccountRecord.LAYOUT, EngineLimits.MAX_ID + 1);
        positions = new Table(store, PositionRecord.LAYOUT, EngineLimits.MAX_POSITIONS);
        directories = store.createRegion("position directory", (EngineLimits.MAX_ID + 1) * DIRECTORY_BYTES);
        directoriesAddress = directories.getAddress();
        accountsAddress = table.getAddress();
        positionsAddress = positions.getAddress();
    }

    public static boolean isValidId(int accountId) {
        return accountId >= 0 && accountId <= EngineLimits.MAX_ID;
    }

    /** Returns the record of a valid id, which is zero if the account does not exist. */
    public long getAccount(int accountId) {
        return getAccount(accountsAddress, accountId);
    }

    /** Like {@link #getAccount(int)}, for a caller that keeps the address of {@link #table}. */
    public static long getAccount(long accountsAddress, int accountId) {
        return AccountRecord.TYPE.getRecord(accountsAddress, accountId + 1);
    }

    public long getPositionAt(int positionIndex) {
        return PositionRecord.TYPE.getRecord(positionsAddress, positionIndex);
    }

    public int getPositionIndex(long position) {
        return PositionRecord.TYPE.getIndex(positionsAddress, position);
    }

    public boolean hasAccount(int accountId) {
        return accountId >= 0 && accountId <= getMaxAccountId() && AccountRecord.EXISTS.get(getAccount(accountId)) != 0;
    }

    /** Returns the writable record of a valid id, and creates the account if it does not exist. */
    public long claimAccount(int accountId) {
        if (!hasAccount(accountId)) {
            // These precede the growth, which another thread would otherwise take for dense.
            table.setClaimedCount(accountCount + 1);
            directories.setOccupiedBytes((accountCount + 1) * DIRECTORY_BYTES);
        }
        long account = table.claimRecord(accountId + 1);
        if (AccountRecord.EXISTS.get(account) == 0) {
            AccountRecord.EXISTS.set(account, 1);
            AccountRecord.ACCOUNT_ID.set(account, accountId);
            directories.ensureUsed((accountId + 1) * DIRECTORY_BYTES);
            accountCount++;
            if (accountId / Long.SIZE >= idBits.length) {
                idBits = Arrays.copyOf(idBits, 2 * (accountId / Long.SIZE));
            }
            pageBytes += computeNewPageBytes(accountId, RECORDS_PER_PAGE, AccountRecord.LAYOUT.getRecordBytes())
                    + computeNewPageBytes(accountId, DIRECTORIES_PER_PAGE, DIRECTORY_BYTES);
            idBits[accountId / Long.SIZE] |= 1L << accountId;
        }
        return account;
    }

    /** Returns the bytes of the aligned group of {@code idCount} ids around a new id if none of them is in use, or else 0. */
    private long computeNewPageBytes(int accountId, int idCount, long bytesPerId) {
        long groupMask = ((1L << idCount) - 1) << (accountId % Long.SIZE / idCount * idCount);
        return (idBits[accountId / Long.SIZE] & groupMask) == 0 ? idCount * bytesPerId : 0;
    }

    public int getAccountCount() {
        return accountCount;
    }

    public int getMaxAccountId() {
        return table.getIndexLimit() - 2;
    }

    /** Returns the lowest id of an account from {@code accountId} on, which must not exceed the highest. */
    public int findAccountIdFrom(int accountId) {
        int wordIndex = accountId / Long.SIZE;
        long bits = idBits[wordIndex] & (-1L << accountId);
        while (bits == 0) {
            bits = idBits[++wordIndex];
        }
        return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }

    public long getCash(int accountId) {
        return AccountRecord.CASH.get(getAccount(accountId));
    }

    public void addCash(long account, long amount) {
        table.prepareWrite(account);
        AccountRecord.CASH.add(account, amount);
    }

    /** Returns the position to read, which is the all-zero record if the account never used the market. */
    public long getPosition(int accountId, int marketId) {
        return getPositionAt(UnsafeApi.getInt(getDirectorySlot(accountId, marketId)));
    }

    /** Returns a position that may be written after {@link Table#prepareWrite}, and creates it if needed. */
    public long claimPosition(int accountId, int marketId) {
        int index = UnsafeApi.getInt(getDirectorySlot(accountId, marketId));
        return index != NO_INDEX ? getPositionAt(index) : addPosition(positions.allocateRecord(), accountId, marketId);
    }

    /** Starts loading the first cache line of the account's position in each of the markets. */
    public void prefetchPositions(int accountId, Market[] markets) {
        if (markets.length > 1) {
            for (int marketId = 0, maxMarketId = markets[markets.length - 1].id;
                    marketId <= maxMarketId;
                    marketId += IndexArray.SLOTS_PER_LINE) {
                IndexArray.touchSlot(getDirectorySlot(accountId, marketId));
            }
        }
        for (Market market : markets) {
            Prefetcher.touchRecord(getPosition(accountId, market.id));
        }
    }

    /** Starts loading the directory slots of the account's nonzero positions. */
    public void prefetchDirectory(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        for (int marketId = 0; (marketId = findNextPositionMarketId(account, marketId)) != NO_MARKET; ) {
            IndexArray.touchSlot(getDirectorySlot(accountId, marketId));
        }
    }

    /** Starts loading both cache lines of the account's nonzero positions. */
    public void prefetchNonzeroPositions(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        for (int marketId = 0; (marketId = findNextPositionMarketId(account, marketId)) != NO_MARKET; ) {
            PositionRecord.prefetchBothLines(getPosition(accountId, marketId));
        }
    }

    public long getDirectorySlot(int accountId, int marketId) {
        return IndexArray.getSlot(directoriesAddress + accountId * DIRECTORY_BYTES, marketId);
    }

    /** Returns the lowest market id above {@code marketId} with a nonzero position, or {@link #NO_MARKET}. */
    public static int findNextPositionMarketId(long account, int marketId) {
        for (int bit = marketId; bit < EngineLimits.MAX_MARKET_ID; bit = (bit | (Long.SIZE - 1)) + 1) {
            long bits = UnsafeApi.getLong(getPositionWord(account, bit)) >>> bit;
            if (bits != 0) {
                return bit + Long.numberOfTrailingZeros(bits) + 1;
            }
        }
        return NO_MARKET;
    }

    /** Records that the position in a market became nonzero, or zero. */
    public static void setHasPosition(long account, int marketId, boolean hasPosition) {
        long word = getPositionWord(account, marketId - 1);
        long bit = 1L << (marketId - 1);
        UnsafeApi.putLong(word, hasPosition ? UnsafeApi.getLong(word) | bit : UnsafeApi.getLong(word) & ~bit);
        AccountRecord.POSITION_COUNT.set(account, AccountRecord.POSITION_COUNT.get(account) + (hasPosition ? 1 : -1));
    }

    void clearGainOffsets() {
        for (int accountId = 0; accountId <= getMaxAccountId(); accountId++) {
            long record = getPosition(accountId, 0);
            if (PositionRecord.HOLD_NUMBER.get(record) != 0) {
                positions.prepareWrite(record);
                PositionRecord.HOLD_NUMBER.set(record, 0);
                PositionRecord.GAIN_OFFSET.set(record, 0);
            }
        }
    }

    /** Includes the unused parts of the pages that hold accounts. */
    long getDirectoryBytes() {
        return pageBytes - (long) accountCount * AccountRecord.LAYOUT.getRecordBytes();
    }

    long getLiveBytes() {
        return (long) accountCount * AccountRecord.LAYOUT.getRecordBytes()
                + positions.getLiveBytes()
                + (long) positions.getRecordCount() * Integer.BYTES;
    }

    private static long getPositionWord(long account, int bit) {
        return AccountRecord.POSITION_BITS.getAddress(account) + (long) (bit / Long.SIZE) * Long.BYTES;
    }

    /** Makes a newly allocated record the position of an account that has none in the market, and returns it. */
    public long addPosition(long position, int accountId, int marketId) {
        PositionRecord.ACCOUNT_ID.set(position, accountId);
        PositionRecord.MARKET_ID.set(position, marketId);
        UnsafeApi.putInt(getDirectorySlot(accountId, marketId), getPositionIndex(position));
        return position;
    }
}
