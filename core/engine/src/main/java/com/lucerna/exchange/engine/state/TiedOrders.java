package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;

/** The untriggered orders that {@link OrderExtensionRecord#ENDS_WITH_POSITION end with their position}. */
public final class TiedOrders {
    private final Table orders;

    /** The key is (twice the sort key of the position plus the side, order id). */
    private final SortedIndex ordersBySide;

    TiedOrders(Table orders, Table nodes) {
        this.orders = orders;
        ordersBySide = new SortedIndex(nodes);
    }

    public boolean isEmpty() {
        return ordersBySide.isEmpty();
    }

    /** Returns the side's first order with an id above {@code orderId}, or no record. */
    public long findOrderAfter(long position, int side, long orderId) {
        long node = ordersBySide.findHigherNode(computeKey(position, side), orderId);
        return node != NO_RECORD && SortedIndex.getMajor(node) == computeKey(position, side)
                ? orders.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    public int countOrders(long position, int side) {
        int orderCount = 0;
        for (long node = ordersBySide.findHigherNode(computeKey(position, side), 0);
                node != NO_RECORD && SortedIndex.getMajor(node) == computeKey(position, side);
                node = ordersBySide.findNextNode(node)) {
            orderCount++;
        }
        return orderCount;
    }

    void addOrder(long order, long position) {
        ordersBySide.addEntry(
                computeKey(position, OrderRecord.getSide(order)),
                OrderRecord.ORDER_ID.get(order),
                orders.getIndex(order));
    }

    void removeOrder(long order, long position) {
        ordersBySide.removeEntry(computeKey(position, OrderRecord.getSide(order)), OrderRecord.ORDER_ID.get(order));
    }

    private static long computeKey(long position, int side) {
        return 2 * PositionRecord.getSortKey(position) + side;
    }
}
