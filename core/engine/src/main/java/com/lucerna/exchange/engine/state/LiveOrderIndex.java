package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;

/**
 * Finds the orders of one book side that can trade, and reads each lapsed order only once.
 *
 * <p>While a skipped order is in the book, each order before the frontier is either skipped or a candidate. This is a
 * cache: the results equal those of a walk through the book. A skipped order can be live at an earlier time, so the
 * cache is discarded when the time of a search goes back.
 */
public final class LiveOrderIndex {
    private final BookSide book;
    private final Table orders;
    /** The key is (price rank, priority). */
    private final SortedIndex candidates;
    /** The first order that was not examined, or no record if all were. */
    private long frontier;

    private int skippedCount;
    private long lastSearchTimeMs;

    LiveOrderIndex(BookSide book, Table orders, Table treeNodes) {
        this.book = book;
        this.orders = orders;
        candidates = new SortedIndex(treeNodes);
    }

    /** Returns the first live order after the resting {@code lapsedOrder}, which cannot trade, or no record. */
    public long findLiveOrderAfter(long lapsedOrder, OpenOrders openOrders, long nowMs) {
        if (nowMs < lastSearchTimeMs) {
            discardEntries();
        }
        lastSearchTimeMs = nowMs;
        if (skippedCount == 0) {
            frontier = book.findFirstOrder(book.getBestLevelId());
            book.setIndexActive(true);
        }
        long order;
        while ((order = orders.findRecord(candidates.findHigherValue(getRank(lapsedOrder), getPriority(lapsedOrder))))
                != NO_RECORD) {
            if (openOrders.canTrade(order, nowMs)) {
                return order;
            }
            candidates.removeEntry(getRank(order), getPriority(order));
            skippedCount++;
        }
        while ((order = frontier) != NO_RECORD) {
            frontier = book.findNextOrder(order);
            if (!openOrders.canTrade(order, nowMs)) {
                skippedCount++;
                continue;
            }
            addCandidate(order);
            if (isBefore(lapsedOrder, order)) {
                return order;
            }
        }
        return NO_RECORD;
    }

    /** Must follow the addition of an order to the book, while the index is active. */
    void addOrder(long order) {
        if (isBefore(order, frontier)) {
            addCandidate(order);
        }
    }

    /** Must precede the removal of an order from the book, while the index is active. */
    void removeOrder(long order) {
        if (order == frontier) {
            frontier = book.findNextOrder(order);
        } else if (candidates.findFloorValue(getRank(order), getPriority(order)) == orders.getIndex(order)) {
            candidates.removeEntry(getRank(order), getPriority(order));
        } else if (isBefore(order, frontier) && --skippedCount == 0) {
            discardEntries();
        }
    }

    /** Must follow any other change that lets a skipped order trade again. */
    void discardEntries() {
        skippedCount = 0;
        book.setIndexActive(false);
        while (!candidates.isEmpty()) {
            candidates.removeEntry(candidates.getFirstMajor(), candidates.getFirstMinor());
        }
    }

    /** For tests: returns whether each order before the frontier is a candidate, or is counted and could not trade at the last search. */
    public boolean matchesBook(OpenOrders openOrders) {
        int uncountedSkips = skippedCount;
        long node = candidates.getFirstNode();
        for (long order = book.findFirstOrder(book.getBestLevelId());
                skippedCount != 0 && order != frontier;
                order = book.findNextOrder(order)) {
            if (node != NO_RECORD && SortedIndex.getValue(node) == orders.getIndex(order)) {
                node = candidates.findNextNode(node);
            } else if (order == NO_RECORD || openOrders.canTrade(order, lastSearchTimeMs)) {
                return false;
            } else {
                uncountedSkips--;
            }
        }
        return uncountedSkips == 0 && node == NO_RECORD && book.isIndexActive() == (skippedCount != 0);
    }

    private void addCandidate(long order) {
        candidates.addEntry(getRank(order), getPriority(order), orders.getIndex(order));
    }

    private boolean isBefore(long order, long otherOrder) {
        return otherOrder == NO_RECORD || book.isLaterOrder(otherOrder, order);
    }

    private long getRank(long order) {
        return book.getPriceRank(OrderRecord.PRICE_TICKS.get(order));
    }

    private static long getPriority(long order) {
        return OrderRecord.PRIORITY.get(order);
    }
}
