package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.QuoteLimits;

/** The quote groups of all accounts, and the arithmetic of their protection. Times are steady time. */
public final class QuoteGroups {
    /** Exceeds every limit, so a sum can saturate here. */
    private static final long MAX_NOTIONAL_SUM = 2 * EngineLimits.BALANCE_LIMIT;

    public final Table table;
    private final SortedIndex groupByKey;

    QuoteGroups(Store store) {
        table = new Table(store, QuoteGroupRecord.LAYOUT, EngineLimits.MAX_QUOTE_GROUPS);
        groupByKey = new SortedIndex(SortedIndex.createNodeTable(store, EngineLimits.MAX_QUOTE_GROUPS));
    }

    /** Returns a key below 2^30 that orders groups by account id, and then by group id. */
    public static int computeKey(int accountId, int groupId) {
        return accountId * QuoteLimits.GROUP_COUNT + groupId;
    }

    /** Returns the group to read, which is the all-zero record if it does not exist. */
    public long getGroup(int key) {
        return table.getRecord(groupByKey.findFloorValue(key, 0));
    }

    public static boolean isPresent(long group) {
        return QuoteGroupRecord.KEY.get(group) != 0;
    }

    /** Returns whether the group exists or can be created. */
    public boolean hasRoomFor(long group) {
        return isPresent(group) || table.getRecordCount() < EngineLimits.MAX_QUOTE_GROUPS;
    }

    /** Returns the group, and creates it if needed. The caller must give a new group a quote or protection. */
    public long claimGroup(int key) {
        long group = getGroup(key);
        if (!isPresent(group)) {
            group = table.allocateRecord();
            QuoteGroupRecord.KEY.set(group, key);
            groupByKey.addEntry(key, 0, table.getIndex(group));
        }
        return group;
    }

    void addQuoteCount(long group, int count) {
        QuoteGroupRecord.QUOTE_COUNT.add(group, count);
        freeIfUnused(group);
    }

    /** The window and the freeze stay, unless {@code windowMs} is 0. */
    public void setProtection(int key, long windowMs, long freezeMs, long maxNotional, long maxNetNotional) {
        if (windowMs == 0 && !isPresent(getGroup(key))) {
            return;
        }
        long group = claimGroup(key);
        table.prepareWrite(group);
        QuoteGroupRecord.WINDOW_MS.set(group, windowMs);
        QuoteGroupRecord.FREEZE_MS.set(group, freezeMs);
        QuoteGroupRecord.MAX_NOTIONAL.set(group, maxNotional);
        QuoteGroupRecord.MAX_NET_NOTIONAL.set(group, maxNetNotional);
        if (windowMs == 0) {
            resetProtection(group);
            freeIfUnused(group);
        }
    }

    public void resetProtection(long group) {
        if (isPresent(group)) {
            setWindow(group, 0, 0, 0);
            QuoteGroupRecord.FROZEN_UNTIL_MS.set(group, 0);
        }
    }

    public static boolean isFrozen(long group, long nowMs) {
        return nowMs < QuoteGroupRecord.FROZEN_UNTIL_MS.get(group);
    }

    public static long getNotional(long group, long nowMs) {
        return isInWindow(group, nowMs) ? QuoteGroupRecord.NOTIONAL.get(group) : 0;
    }

    public static long getNetNotional(long group, long nowMs) {
        return isInWindow(group, nowMs) ? QuoteGroupRecord.NET_NOTIONAL.get(group) : 0;
    }

    /** Returns whether further fills of {@code notional} in all, on one side, would fire the protection. */
    public static boolean reachesLimit(long group, int side, long notional, long nowMs) {
        long maxNotional = QuoteGroupRecord.MAX_NOTIONAL.get(group);
        long maxNetNotional = QuoteGroupRecord.MAX_NET_NOTIONAL.get(group);
        return (maxNotional != 0 && getNotional(group, nowMs) + notional >= maxNotional)
                || (maxNetNotional != 0
                        && Sides.getSign(side) * getNetNotional(group, nowMs) + notional >= maxNetNotional);
    }

    /** Adds a fill to the window, or freezes the group and returns true if the fill fires the protection. */
    boolean recordFill(long group, int side, long notional, long nowMs) {
        if (QuoteGroupRecord.WINDOW_MS.get(group) == 0) {
            return false;
        }
        if (reachesLimit(group, side, notional, nowMs)) {
            long freezeMs = QuoteGroupRecord.FREEZE_MS.get(group);
            setWindow(group, 0, 0, 0);
            QuoteGroupRecord.FROZEN_UNTIL_MS.set(group, freezeMs == 0 ? Long.MAX_VALUE : nowMs + freezeMs);
            QuoteGroupRecord.GENERATION.set(group, (QuoteGroupRecord.GENERATION.get(group) + 1) & Integer.MAX_VALUE);
            return true;
        }
        setWindow(
                group,
                isInWindow(group, nowMs)
                        ? QuoteGroupRecord.WINDOW_END_MS.get(group)
                        : nowMs + QuoteGroupRecord.WINDOW_MS.get(group),
                Math.min(getNotional(group, nowMs) + notional, MAX_NOTIONAL_SUM),
                getNetNotional(group, nowMs) + Sides.getSign(side) * notional);
        return false;
    }

    private static boolean isInWindow(long group, long nowMs) {
        return nowMs < QuoteGroupRecord.WINDOW_END_MS.get(group);
    }

    private void setWindow(long group, long endMs, long notional, long netNotional) {
        table.prepareWrite(group);
        QuoteGroupRecord.WINDOW_END_MS.set(group, endMs);
        QuoteGroupRecord.NOTIONAL.set(group, notional);
        QuoteGroupRecord.NET_NOTIONAL.set(group, netNotional);
    }

    private void freeIfUnused(long group) {
        if (QuoteGroupRecord.QUOTE_COUNT.get(group) == 0 && QuoteGroupRecord.WINDOW_MS.get(group) == 0) {
            groupByKey.removeEntry(QuoteGroupRecord.KEY.get(group), 0);
            table.freeRecord(group);
        }
    }
}
