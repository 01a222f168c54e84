package com.lucerna.exchange.checker;

import java.util.HashMap;
import java.util.Map;

/**
 * The resting orders of one market, with their queue priorities, from snapshot pages overwritten by the feed. A
 * replica that followed the feed must equal a later snapshot; otherwise orders were lost or reordered, or the feed is
 * incomplete. Not thread-safe.
 */
public final class BookReplica {
    private final Map<Long, RestingOrder> ordersById = new HashMap<>();

    private record RestingOrder(long priceTicks, long remainingLots, long priority) {}

    /** Sets an order from a snapshot page or from an event that queues it; that event's sequence is the priority. */
    public void putOrder(long orderId, long priceTicks, long remainingLots, long priority) {
        ordersById.put(orderId, new RestingOrder(priceTicks, remainingLots, priority));
    }

    /** Sets the remaining quantity of an order, and removes it at 0. */
    public void reduceOrder(long orderId, long remainingLots) {
        RestingOrder order = ordersById.remove(orderId);
        if (order != null && remainingLots > 0) {
            putOrder(orderId, order.priceTicks, remainingLots, order.priority);
        }
    }

    /** Compares this replica with a snapshot taken at the sequence of the last event applied. */
    public void checkSnapshot(int market, BookReplica snapshot, ViolationLog violations) {
        ordersById.forEach((orderId, order) -> {
            RestingOrder snapshotOrder = snapshot.ordersById.get(orderId);
            if (!order.equals(snapshotOrder)) {
                violations.report(
                        Promise.P2,
                        "In market=" + market + " the feed leaves orderId=" + orderId + " as " + order
                                + " but the snapshot has " + snapshotOrder);
            }
        });
        snapshot.ordersById.keySet().stream()
                .filter(orderId -> !ordersById.containsKey(orderId))
                .forEach(orderId -> violations.report(
                        Promise.P3,
                        "In market=" + market + " the snapshot has orderId=" + orderId + " but the feed does not"));
    }
}
