package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The accounts, addressed by id, and their positions. A position record is created on first use. {@link PositionSweeper} frees
 * unused ones between batches, so no result may depend on whether such a record exists.
 */
public final class AccountState {
    /** The result of {@link #findNextPositionMarketId} after the last position. */
    public static final int NO_MARKET = 0;

    /** How many account records share 4 KiB. */
    private static final int RECORDS_PER_PAGE = 32;

    public final Table table;
    public final Table extensions;
    public final Table positions;
    public final MarginSettings marginSettings;

    /** Includes the isolated accounts. */
    public final IdSet ids;

    public final AssignedIds assignedIds;
    /** For each scan level, the accounts of that level or a lower one. */
    private final IdSet[] idsUpToLevel = new IdSet[ScanLevels.IDLE];

    private final BooleanSupplier startsIdle;
    private final PositionDirectories directories;
    private final long accountsAddress;
    private final long positionsAddress;
    private final long firstIsolatedAccount;

    /** This count and the next id leave out the isolated accounts. */
    private int accountCount;

    private int maxAccountId = -1;

    private int nonzeroPositionCount;
    /** The pages of the table that hold an account. */
    private long pageCount;

    AccountState(Store store, BooleanSupplier startsIdle) {
        table = new Table(store, AccountRecord.LAYOUT, EngineLimits.MAX_ISOLATED_ID + 1);
        extensions = new Table(store, AccountExtensionRecord.LAYOUT, EngineLimits.MAX_ISOLATED_ID + 1);
        positions = new Table(store, PositionRecord.LAYOUT, EngineLimits.MAX_POSITIONS);
        ids = new IdSet(store, "account ids", EngineLimits.MAX_ISOLATED_ID);
        assignedIds = new AssignedIds(ids);
        Arrays.setAll(idsUpToLevel, _ -> new IdSet(store, "scanned account ids", EngineLimits.MAX_ISOLATED_ID));
        this.startsIdle = startsIdle;
        directories = new PositionDirectories(store);
        accountsAddress = table.getAddress();
        positionsAddress = positions.getAddress();
        firstIsolatedAccount = getAccount(EngineLimits.MAX_ID + 1);
        marginSettings = new MarginSettings(store, this);
    }

    /** Returns whether an input can name the id. */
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

    /** Like {@link #hasAccount}, but also true for an isolated account. */
    public boolean hasRecord(int accountId) {
        return accountId >= 0 && accountId <= EngineLimits.MAX_ISOLATED_ID && ids.containsId(accountId);
    }

    public boolean hasAccount(int accountId) {
        return isValidId(accountId) && ids.containsId(accountId);
    }

    /** Returns the writable record of a valid id, and creates the account if it does not exist. */
    public long claimAccount(int accountId) {
        if (hasRecord(accountId)) {
            table.prepareWrite(getAccount(accountId));
            return getAccount(accountId);
        }
        long account = MarginSettings.isIsolated(accountId)
                ? table.claimDistantRecord(accountId + 1)
                : addAccountRecord(accountId);
        assignedIds.addId(accountId);
        AccountRecord.EXISTS.set(account, 1);
        AccountRecord.ACCOUNT_ID.set(account, accountId);
        AccountRecord.SCAN_LEVEL.set(account, ScanLevels.IDLE);
        setScanLevel(account, startsIdle.getAsBoolean() ? ScanLevels.IDLE : ScanLevels.AT_RISK);
        return account;
    }

    private long addAccountRecord(int accountId) {
        // This precedes the growth, which another thread would otherwise take for dense.
        table.setClaimedCount(++accountCount);
        int firstPageId = accountId - accountId % RECORDS_PER_PAGE;
        int neighbourId = ids.findIdFrom(firstPageId);
        pageCount += neighbourId == IdSet.NO_ID || neighbourId >= firstPageId + RECORDS_PER_PAGE ? 1 : 0;
        maxAccountId = Math.max(maxAccountId, accountId);
        return table.claimRecord(accountId + 1);
    }

    /** Returns the extension to read, which is the all-zero record if the account has none. */
    public long getExtension(int accountId) {
        return extensions.getRecord(AccountRecord.EXTENSION.get(getAccount(accountId)));
    }

    /** Returns the account's writable extension, and creates it if needed. */
    public long claimExtension(int accountId) {
        if (AccountRecord.EXTENSION.get(getAccount(accountId)) == NO_INDEX) {
            long extension = extensions.allocateRecord();
            AccountExtensionRecord.ACCOUNT_ID.set(extension, accountId);
            AccountRecord.EXTENSION.set(getAccount(accountId), extensions.getIndex(extension));
        }
        extensions.prepareWrite(getExtension(accountId));
        return getExtension(accountId);
    }

    public long getInsuranceClaim(long account) {
        return AccountExtensionRecord.INSURANCE_CLAIM.get(getExtension(AccountRecord.ACCOUNT_ID.get(account)));
    }

    public int getAccountCount() {
        return accountCount;
    }

    public int getMaxAccountId() {
        return maxAccountId;
    }

    /** Must accompany the acceptance of each order. */
    public void activateAccount(long account) {
        if (AccountRecord.SCAN_LEVEL.get(account) == ScanLevels.IDLE) {
            setScanLevel(account, ScanLevels.ALL_ACTIVE);
        }
    }

    public void setScanLevel(long account, int newLevel) {
        int oldLevel = AccountRecord.SCAN_LEVEL.get(account);
        if (newLevel == oldLevel) {
            return;
        }
        table.prepareWrite(account);
        AccountRecord.SCAN_LEVEL.set(account, newLevel);
        for (int level = newLevel; level < oldLevel; level++) {
            idsUpToLevel[level].addId(AccountRecord.ACCOUNT_ID.get(account));
        }
        for (int level = oldLevel; level < newLevel; level++) {
            idsUpToLevel[level].removeId(AccountRecord.ACCOUNT_ID.get(account));
        }
    }

    /** Returns the first account from {@code minId} on whose scan level is at most {@code maxLevel}, or {@link IdSet#NO_ID}. */
    public int findScannedIdFrom(int minId, int maxLevel) {
        return idsUpToLevel[maxLevel].findIdFrom(minId);
    }

    public long getCash(int accountId) {
        return AccountRecord.CASH.get(getAccount(accountId));
    }

    /** Returns the cash of a holder with that of its isolated accounts, which is what its events and replies report. */
    public long getTotalCash(int holderId) {
        return getCash(holderId) + marginSettings.getIsolatedCash(holderId);
    }

    public void addCash(long account, long amount) {
        addCashKeepingScanLevel(account, amount);
        if (amount < 0 && AccountRecord.POSITION_COUNT.get(account) > 0) {
            setScanLevel(account, ScanLevels.AT_RISK);
        }
    }

    /** For a caller that leaves the equity unchanged, or updates the scan level itself. */
    public void addCashKeepingScanLevel(long account, long amount) {
        table.prepareWrite(account);
        AccountRecord.CASH.add(account, amount);
        if (account >= firstIsolatedAccount) {
            marginSettings.addIsolatedCash(AccountRecord.ACCOUNT_ID.get(account), amount);
        }
    }

    /** Returns the position to read, which is the all-zero record if the account has no record in the market. */
    public long getPosition(int accountId, int marketId) {
        return getPositionAt(PositionDirectories.findPositionIndex(getAccount(accountId), marketId));
    }

    /** Returns a position that may be written after {@link Table#prepareWrite}, and creates it if needed. */
    public long claimPosition(int accountId, int marketId) {
        int index = PositionDirectories.findPositionIndex(getAccount(accountId), marketId);
        return index != NO_INDEX ? getPositionAt(index) : addPosition(positions.allocateRecord(), accountId, marketId);
    }

    /** Makes a newly allocated record the position of an account that has none in the market, and returns it. */
    public long addPosition(long position, int accountId, int marketId) {
        PositionRecord.ACCOUNT_ID.set(position, accountId);
        PositionRecord.MARKET_ID.set(position, marketId);
        directories.addEntry(getAccount(accountId), marketId, getPositionIndex(position));
        return position;
    }

    void freePosition(long position) {
        directories.removeEntry(
                getAccount(PositionRecord.ACCOUNT_ID.get(position)), PositionRecord.MARKET_ID.get(position));
        positions.freeRecord(position);
    }

    /** Returns an array that is large enough for {@link #listPositions} and {@link #listHeldPositions}. */
    public static int[] createPositionList() {
        return new int[2 * EngineLimits.MAX_MARKET_ID + 1];
    }

    /**
     * Stores the indexes of the account's position records, without that of market 0, and returns their count. Their order
     * is arbitrary, so no result may depend on it. It starts loading the first cache line of each record.
     */
    public int listPositions(long account, int[] positionIndexes) {
        long directory = AccountRecord.DIRECTORY.get(account);
        int allMarketsIndex = PositionDirectories.findPositionIndex(account, 0);
        int count = 0;
        for (int slotIndex = 0; slotIndex < PositionDirectories.getSlotCount(directory); slotIndex++) {
            int index = PositionDirectories.POSITION_INDEX.get(PositionDirectories.getSlot(directory, slotIndex));
            positionIndexes[count] = index;
            // Adds 1 unless the index is NO_INDEX or allMarketsIndex, without a branch.
            count += (-index & -(index ^ allMarketsIndex)) >>> 31;
        }
        for (int i = 0; i < count; i++) {
            Prefetcher.touchRecord(getPositionAt(positionIndexes[i]));
        }
        return count;
    }

    /** Like {@link #listPositions}, followed by the records of the holder's isolated accounts. */
    public int listHeldPositions(int holderId, int[] positionIndexes) {
        int count = listPositions(getAccount(holderId), positionIndexes);
        for (long setting = marginSettings.findFirstSetting(holderId);
                setting != NO_RECORD;
                setting = marginSettings.findNextSetting(setting)) {
            positionIndexes[count] = PositionDirectories.findPositionIndex(
                    marginSettings.getIsolatedAccount(setting), MarginSettingRecord.MARKET_ID.get(setting));
            count += positionIndexes[count] == NO_INDEX ? 0 : 1;
        }
        return count;
    }

    public long getRowPosition(long account, long row) {
        return getPositionAt(PositionDirectories.findPositionIndex(account, PositionRows.MARKET_ID.get(row)));
    }

    /** Starts loading the directory slots of the account's nonzero positions. */
    public void prefetchDirectory(long account) {
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            PositionDirectories.prefetchSlot(account, PositionRows.MARKET_ID.get(row));
        }
    }

    /** Starts loading both cache lines of the account's nonzero positions. */
    public void prefetchNonzeroPositions(long account) {
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            PositionRecord.prefetchBothLines(getRowPosition(account, row));
        }
    }

    /** Returns the lowest market id above {@code marketId} with a nonzero position, or {@link #NO_MARKET}. Unlike a row, it stays valid across fills. */
    public static int findNextPositionMarketId(long account, int marketId) {
        long row = PositionRows.findNonzeroRowAfter(account, marketId);
        return row == NO_RECORD ? NO_MARKET : PositionRows.MARKET_ID.get(row);
    }

    /** Copies the position's lots to its row. Only {@link MarginSums} and a restore call it. */
    public void updateRowLots(long account, long position) {
        long row = PositionRows.claimHintedRow(account, position);
        int lots = PositionRecord.LOTS.get(position);
        int countChange = (lots == 0 ? 0 : 1) - (PositionRows.LOTS.get(row) == 0 ? 0 : 1);
        PositionRows.LOTS.set(row, lots);
        AccountRecord.POSITION_COUNT.add(account, countChange);
        nonzeroPositionCount += countChange;
        PositionRows.removeRowIfEmpty(account, row);
    }

    public int getNonzeroPositionCount() {
        return nonzeroPositionCount;
    }

    /** Prepares a return to rules version 4, which scans every account and has no insurance claims. */
    void clearLaterFields() {
        for (int accountId = 0; accountId != IdSet.NO_ID; accountId = ids.findIdFrom(accountId + 1)) {
            setScanLevel(getAccount(accountId), ScanLevels.AT_RISK);
            if (getInsuranceClaim(getAccount(accountId)) != 0) {
                AccountExtensionRecord.INSURANCE_CLAIM.set(claimExtension(accountId), 0);
            }
        }
    }

    /** Prepares a return to rules version 5. */
    void clearClaimMarkets() {
        for (int index = 1; index < extensions.getIndexLimit(); index++) {
            long extension = extensions.getRecord(index);
            extensions.prepareWrite(extension);
            AccountExtensionRecord.resetClaimMarket(extension, 0);
        }
    }

    void clearGainOffsets() {
        for (int index = 1; index < extensions.getIndexLimit(); index++) {
            long extension = extensions.getRecord(index);
            extensions.prepareWrite(extension);
            AccountExtensionRecord.HOLD_NUMBER.set(extension, 0);
            AccountExtensionRecord.GAIN_OFFSET.set(extension, 0);
        }
    }

    /** Includes the unused parts of the pages that hold accounts. */
    long getDirectoryBytes() {
        return directories.getUsedBytes()
                + (pageCount * RECORDS_PER_PAGE - accountCount) * AccountRecord.LAYOUT.getRecordBytes();
    }

    long getLiveBytes() {
        return (long) accountCount * AccountRecord.LAYOUT.getRecordBytes()
                + (long) marginSettings.table.getRecordCount() * AccountRecord.LAYOUT.getRecordBytes()
                + marginSettings.getLiveBytes()
                + extensions.getLiveBytes()
                + positions.getLiveBytes()
                + (long) positions.getRecordCount() * Integer.BYTES;
    }
}
