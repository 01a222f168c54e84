package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Orders the markets by one of their times, so that the earliest are found without a pass over all. */
final class MarketTimeIndex {
    /** The time of a market that is not in the index. */
    static final long NO_TIME = Long.MAX_VALUE;

    /** The key is (time, market id). */
    private final SortedIndex entries;

    private long[] timesMs = {};

    MarketTimeIndex(Table treeNodes) {
        entries = new SortedIndex(treeNodes);
    }

    void setTime(int marketId, long timeMs) {
        if (marketId >= timesMs.length) {
            int oldLength = timesMs.length;
            timesMs = Arrays.copyOf(timesMs, 2 * marketId);
            Arrays.fill(timesMs, oldLength, timesMs.length, NO_TIME);
        }
        if (timesMs[marketId] != NO_TIME) {
            entries.removeEntry(timesMs[marketId], marketId);
        }
        timesMs[marketId] = timeMs;
        if (timeMs != NO_TIME) {
            entries.addEntry(timeMs, marketId, marketId);
        }
    }

    long getTimeMs(int marketId) {
        return marketId < timesMs.length ? timesMs[marketId] : NO_TIME;
    }

    long getMinTimeMs() {
        return entries.isEmpty() ? NO_TIME : entries.getFirstMajor();
    }

    /** Appends the markets whose time is before {@code endTimeMs} to {@code initialCount} ids, up to {@code maxCount}. Returns the new count. */
    int listMarketsBefore(long endTimeMs, int[] marketIds, int initialCount, int maxCount) {
        int count = initialCount;
        for (long node = entries.getFirstNode();
                count < maxCount && node != Table.NO_RECORD && SortedIndex.getMajor(node) < endTimeMs;
                node = entries.findNextNode(node)) {
            marketIds[count++] = SortedIndex.getValue(node);
        }
        return count;
    }

    /** Returns whether {@code filter} accepts the id of a market whose time is before {@code endTimeMs}. */
    boolean hasMarketBefore(long endTimeMs, IntPredicate filter) {
        long node = entries.getFirstNode();
        for (; node != Table.NO_RECORD && SortedIndex.getMajor(node) < endTimeMs; node = entries.findNextNode(node)) {
            if (filter.test(SortedIndex.getValue(node))) {
                return true;
            }
        }
        return false;
    }
}
