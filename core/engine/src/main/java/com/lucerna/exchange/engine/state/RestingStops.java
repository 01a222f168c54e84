package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/**
 * Indexes the fired stops that rest. A <b>group</b> has those of one holder and one key that are all reduce-only or all not, so a
 * trading state forbids either all of them or none.
 */
public final class RestingStops {
    private static final int HOLDER_SHIFT = 32;

    private final KnownOrders knownOrders;
    private final Table nodes;

    /** The key is ((holder id, key id, reduce-only), order id). */
    private final SortedIndex ordersByGroup;

    RestingStops(Store store, KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
        nodes = SortedIndex.createNodeTable(store, EngineLimits.MAX_OPEN_ORDERS);
        ordersByGroup = new SortedIndex(nodes);
    }

    /** Returns the first order of the holder's first group, or no record. */
    public long findFirstGroup(int holderId) {
        return findOrderAfter((long) holderId << HOLDER_SHIFT, 0);
    }

    /** Returns the first order of the holder's group after that of {@code order}, or no record. */
    public long findNextGroup(long order) {
        return findOrderAfter(computeGroupKey(order), Long.MAX_VALUE);
    }

    private long findOrderAfter(long groupKey, long orderId) {
        long node = ordersByGroup.findHigherNode(groupKey, orderId);
        return node != NO_RECORD && SortedIndex.getMajor(node) >> HOLDER_SHIFT == groupKey >> HOLDER_SHIFT
                ? knownOrders.table.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    void addOrder(long order) {
        ordersByGroup.addEntry(
                computeGroupKey(order), OrderRecord.ORDER_ID.get(order), knownOrders.table.getIndex(order));
    }

    void removeOrder(long order) {
        ordersByGroup.removeEntry(computeGroupKey(order), OrderRecord.ORDER_ID.get(order));
    }

    /** Must follow a change of the orders' key ids to lower ones. */
    void reindexOrders() {
        for (long node = ordersByGroup.getFirstNode(); node != NO_RECORD; ) {
            long groupKey = SortedIndex.getMajor(node);
            long orderId = SortedIndex.getMinor(node);
            long order = knownOrders.table.getRecord(SortedIndex.getValue(node));
            ordersByGroup.removeEntry(groupKey, orderId);
            addOrder(order);
            node = ordersByGroup.findHigherNode(groupKey, orderId);
        }
    }

    long getLiveBytes() {
        return nodes.getLiveBytes();
    }

    private long computeGroupKey(long order) {
        return (long) knownOrders.getHolderId(order) << HOLDER_SHIFT
                | 2L * OrderExtensionRecord.KEY_ID.get(knownOrders.getExtension(order))
                | (OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY) ? 1 : 0);
    }
}
