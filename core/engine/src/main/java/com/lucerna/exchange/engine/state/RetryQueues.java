package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/** The deferred orders of each holder, by (retry round, order id). Every result follows from those orders alone. */
final class RetryQueues {
    // The key's major part has the holder id and the round's high bits, and its minor part the low bits and the order
    // id.
    private static final int HIGH_ROUND_BITS = 37;
    private static final int ORDER_ID_BITS = 50;
    private static final int LOW_ROUND_BITS = Long.SIZE - 1 - ORDER_ID_BITS;

    private final KnownOrders knownOrders;
    private final Table nodes;

    /** The key is (holder id, retry round, order id). */
    private final SortedIndex ordersByHolder;

    /** A holder with an order is in one of these two indexes. The key is (retry round of its first order, holder id). */
    private final SortedIndex waitingHolders;

    /** The holders whose first order's round a search has found reached. The key is (holder id, 0). */
    private final SortedIndex readyHolders;

    RetryQueues(Store store, KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
        nodes = SortedIndex.createNodeTable(store, 2 * EngineLimits.MAX_OPEN_ORDERS);
        ordersByHolder = new SortedIndex(nodes);
        waitingHolders = new SortedIndex(nodes);
        readyHolders = new SortedIndex(nodes);
    }

    void addOrder(long order) {
        int holderId = knownOrders.getHolderId(order);
        removeHolder(holderId);
        ordersByHolder.addEntry(
                packMajor(holderId, getRetryRound(order)), packMinor(order), knownOrders.table.getIndex(order));
        addHolder(holderId);
    }

    /** Must precede a change of the order's retry round. */
    void removeOrder(long order) {
        int holderId = knownOrders.getHolderId(order);
        removeHolder(holderId);
        ordersByHolder.removeEntry(packMajor(holderId, getRetryRound(order)), packMinor(order));
        addHolder(holderId);
    }

    /**
     * Returns the first order of the next holder after {@code holderId}, in cyclic order, whose retry round is at most
     * {@code maxRound}. Some order's round must be.
     */
    long findOrderAfterHolder(int holderId, long maxRound) {
        while (!waitingHolders.isEmpty() && waitingHolders.getFirstMajor() <= maxRound) {
            int readyId = waitingHolders.getFirstValue();
            waitingHolders.removeEntry(waitingHolders.getFirstMajor(), readyId);
            readyHolders.addEntry(readyId, 0, readyId);
        }
        int nextId = readyHolders.findHigherValue(holderId, 0);
        return findFirstOrder(nextId == NO_INDEX ? readyHolders.getFirstValue() : nextId);
    }

    long getLiveBytes() {
        return nodes.getLiveBytes();
    }

    private void addHolder(int holderId) {
        long order = findFirstOrder(holderId);
        if (order != NO_RECORD) {
            waitingHolders.addEntry(getRetryRound(order), holderId, holderId);
        }
    }

    private void removeHolder(int holderId) {
        long order = findFirstOrder(holderId);
        if (readyHolders.findFloorValue(holderId, 0) != NO_INDEX) {
            readyHolders.removeEntry(holderId, 0);
        } else if (order != NO_RECORD) {
            waitingHolders.removeEntry(getRetryRound(order), holderId);
        }
    }

    private long findFirstOrder(int holderId) {
        long node = ordersByHolder.findHigherNode(packMajor(holderId, 0), 0);
        return node != NO_RECORD && SortedIndex.getMajor(node) >> HIGH_ROUND_BITS == holderId
                ? knownOrders.table.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    private long getRetryRound(long order) {
        return OrderExtensionRecord.RETRY_ROUND.get(knownOrders.getExtension(order));
    }

    private static long packMajor(int holderId, long retryRound) {
        return (long) holderId << HIGH_ROUND_BITS | retryRound >> LOW_ROUND_BITS;
    }

    private long packMinor(long order) {
        return (getRetryRound(order) % (1 << LOW_ROUND_BITS)) << ORDER_ID_BITS | OrderRecord.ORDER_ID.get(order);
    }
}
