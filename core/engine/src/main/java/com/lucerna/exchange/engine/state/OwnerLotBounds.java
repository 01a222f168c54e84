package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Store;

/**
 * A direct-mapped cache of upper bounds on an owner's gross lots, which are the {@link PositionRecord#getGrossLots gross lots} of all its
 * accounts on one side of a market. Only an order raises them, so a bound is the last exact sum plus the lots of the orders since. An order
 * therefore reads the owner's other accounts only when the bound nears a limit. It is derived state.
 */
public final class OwnerLotBounds {
    /** The bound of an owner that has no entry. A sum with the lots of an order stays within int64. */
    public static final long UNKNOWN = 1L << 62;

    private static final Field.Int64 KEY = new Field.Int64("key", 0);
    private static final Field.Int64 BOUND_LOTS = new Field.Int64("boundLots", 8);
    private static final int ENTRY_BYTES = 16;
    private static final int ENTRIES_PER_MEMBER = 32;
    private static final int MAX_ENTRY_COUNT = 1 << 22;

    private final AccountState accounts;
    private final Owners owners;
    private final long entriesAddress;
    private final long hashSeed;
    private final int[] tradingIds = new int[Owners.MAX_SUB_ACCOUNTS + 1];

    OwnerLotBounds(Store store, AccountState accounts, Owners owners) {
        this.accounts = accounts;
        this.owners = owners;
        entriesAddress = store.createRegion("owner lot bounds", (long) MAX_ENTRY_COUNT * ENTRY_BYTES)
                .getAddress();
        hashSeed = store.getHashSeed();
    }

    /** Must precede each rise of the open lots in one of the owner's accounts. Returns the new bound, or {@link #UNKNOWN}. */
    public long raiseBound(long owner, int marketId, int side, long addedLots) {
        long key = computeKey(owner, marketId, side);
        long entry = getEntry(key);
        if (KEY.get(entry) != key) {
            return UNKNOWN;
        }
        BOUND_LOTS.set(entry, Math.min(BOUND_LOTS.get(entry) + addedLots, UNKNOWN));
        return BOUND_LOTS.get(entry);
    }

    /** Returns the owner's exact gross lots, and makes them the bound together with {@code addedLots}. */
    public long renewBound(long owner, int marketId, int side, long addedLots) {
        long grossLots = sumGrossLots(owner, marketId, side);
        long key = computeKey(owner, marketId, side);
        KEY.set(getEntry(key), key);
        BOUND_LOTS.set(getEntry(key), grossLots + addedLots);
        return grossLots;
    }

    /** It reads the accounts in stages, so that their cache misses overlap. */
    public long sumGrossLots(long owner, int marketId, int side) {
        int accountCount = 0;
        for (long member = owner; member != NO_RECORD; member = owners.findNextMember(member)) {
            tradingIds[accountCount] =
                    accounts.marginSettings.getTradingId(MemberRecord.ACCOUNT_ID.get(member), marketId);
            Prefetcher.touchRecord(accounts.getAccount(tradingIds[accountCount++]));
        }
        for (int i = 0; i < accountCount; i++) {
            PositionDirectories.prefetchSlot(accounts.getAccount(tradingIds[i]), marketId);
        }
        for (int i = 0; i < accountCount; i++) {
            Prefetcher.touchRecord(accounts.getPosition(tradingIds[i], marketId));
        }
        long grossLots = 0;
        for (int i = 0; i < accountCount; i++) {
            grossLots += PositionRecord.getGrossLots(accounts.getPosition(tradingIds[i], marketId), side);
        }
        return grossLots;
    }

    /** Starts loading the entries of both sides, which share a cache line. */
    public void prefetchBounds(int ownerId, int marketId) {
        Prefetcher.touchField(getEntry(computeKey(ownerId, marketId, Sides.BUY)), KEY);
    }

    private static long computeKey(long owner, int marketId, int side) {
        return computeKey(MemberRecord.ACCOUNT_ID.get(owner), marketId, side);
    }

    private static long computeKey(int ownerId, int marketId, int side) {
        return 2 * PositionRecord.computeSortKey(ownerId, marketId) + side;
    }

    /** The table grows with the members, who are never removed. An entry that its key no longer selects is never selected again. */
    private long getEntry(long key) {
        long entryCount =
                Math.min(Long.highestOneBit(owners.members.getIndexLimit()) * ENTRIES_PER_MEMBER, MAX_ENTRY_COUNT);
        long index = (HashIndex.mixKey(hashSeed, key / 2) << 1 | (key & 1)) & (entryCount - 1);
        return entriesAddress + index * ENTRY_BYTES;
    }
}
