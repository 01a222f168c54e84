package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/**
 * The open orders with an expiry, in a 4-ary heap by (expiry, order id). Most orders are cancelled long before they expire, and then are
 * leaves, so that their addition and removal move few entries. It is derived state.
 */
final class ExpiryQueue {
    private static final Layout ENTRY = new Layout("expiry", 32);
    private static final Field.Int64 EXPIRY_MS = ENTRY.addInt64("expiryMs");
    private static final Field.Int64 ORDER_ID = ENTRY.addInt64("orderId");
    private static final Field.Int32 ORDER_INDEX = ENTRY.addInt32("orderIndex");
    private static final Field.Int32 EXTENSION_INDEX = ENTRY.addInt32("extensionIndex");

    private static final int CHILD_COUNT = 4;
    /** With this offset the children of an entry fill two cache lines. */
    private static final int ROOT_SLOT = CHILD_COUNT - 1;
    /** Holds the entry for which a slot is being searched. */
    private static final int PENDING_SLOT = 1;

    private final KnownOrders knownOrders;
    private final Table entries;
    private int endSlot = ROOT_SLOT;

    ExpiryQueue(Store store, KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
        entries = Table.createDerivedTable(store, ENTRY, EngineLimits.MAX_KNOWN_ORDERS + 2 * CHILD_COUNT);
    }

    long getFirstExpiryMs() {
        return endSlot == ROOT_SLOT ? Engine.NO_DEADLINE : EXPIRY_MS.get(entries.getRecord(ROOT_SLOT));
    }

    /** Returns the first order if it has expired by {@code nowMs}, and otherwise no record. */
    long findExpiredOrder(long nowMs) {
        return endSlot != ROOT_SLOT && getFirstExpiryMs() <= nowMs
                ? knownOrders.table.getRecord(ORDER_INDEX.get(entries.getRecord(ROOT_SLOT)))
                : Table.NO_RECORD;
    }

    void addOrder(long order) {
        long pending = entries.getRecord(PENDING_SLOT);
        EXPIRY_MS.set(pending, OrderExtensionRecord.EXPIRE_TIME_MS.get(knownOrders.getExtension(order)));
        ORDER_ID.set(pending, OrderRecord.ORDER_ID.get(order));
        ORDER_INDEX.set(pending, knownOrders.table.getIndex(order));
        EXTENSION_INDEX.set(pending, OrderRecord.EXTENSION.get(order));
        entries.claimRecord(endSlot);
        insertEntry(PENDING_SLOT, endSlot++);
    }

    void removeOrder(long order) {
        int slot = getSlot(order);
        if (slot != --endSlot) {
            insertEntry(endSlot, slot);
        }
    }

    /** Starts loading what {@link #removeOrder} probably reads. Any record of the table is allowed. */
    void prefetchRemoval(long order) {
        int slot = Math.max(getSlot(order), ROOT_SLOT + 1);
        Prefetcher.touchRecord(entries.getRecord(slot));
        Prefetcher.touchRecord(entries.getRecord(getParentSlot(slot)));
    }

    /** For tests: returns whether the order has an entry, which does not precede its parent. */
    boolean isQueued(long order) {
        int slot = getSlot(order);
        return slot >= ROOT_SLOT
                && slot < endSlot
                && ORDER_INDEX.get(entries.getRecord(slot)) == knownOrders.table.getIndex(order)
                && (slot == ROOT_SLOT || precedesEntry(getParentSlot(slot), slot));
    }

    /** Moves an entry from outside the heap to the free {@code firstSlot}, or as far up or down from it as the order requires. */
    private void insertEntry(int sourceSlot, int firstSlot) {
        int slot = firstSlot;
        for (; slot != ROOT_SLOT && precedesEntry(sourceSlot, getParentSlot(slot)); slot = getParentSlot(slot)) {
            moveEntry(getParentSlot(slot), slot);
        }
        for (int child; (child = findLeastChild(slot)) < endSlot && precedesEntry(child, sourceSlot); slot = child) {
            moveEntry(child, slot);
        }
        moveEntry(sourceSlot, slot);
    }

    /** Returns at least {@link #endSlot} for a leaf. */
    private int findLeastChild(int slot) {
        int firstChild = (slot - ROOT_SLOT + 1) * CHILD_COUNT;
        int leastChild = firstChild;
        for (int child = firstChild + 1; child < Math.min(firstChild + CHILD_COUNT, endSlot); child++) {
            leastChild = precedesEntry(child, leastChild) ? child : leastChild;
        }
        return leastChild;
    }

    private static int getParentSlot(int slot) {
        return slot / CHILD_COUNT + ROOT_SLOT - 1;
    }

    private boolean precedesEntry(int slot, int otherSlot) {
        long entry = entries.getRecord(slot);
        long other = entries.getRecord(otherSlot);
        return EXPIRY_MS.get(entry) == EXPIRY_MS.get(other)
                ? ORDER_ID.get(entry) < ORDER_ID.get(other)
                : EXPIRY_MS.get(entry) < EXPIRY_MS.get(other);
    }

    private void moveEntry(int sourceSlot, int targetSlot) {
        long source = entries.getRecord(sourceSlot);
        long target = entries.getRecord(targetSlot);
        EXPIRY_MS.set(target, EXPIRY_MS.get(source));
        ORDER_ID.set(target, ORDER_ID.get(source));
        ORDER_INDEX.set(target, ORDER_INDEX.get(source));
        EXTENSION_INDEX.set(target, EXTENSION_INDEX.get(source));
        OrderExtensionRecord.EXPIRY_SLOT.set(knownOrders.extensions.getRecord(EXTENSION_INDEX.get(source)), targetSlot);
    }

    private int getSlot(long order) {
        return OrderExtensionRecord.EXPIRY_SLOT.get(knownOrders.getExtension(order));
    }

    long getLiveBytes() {
        return (long) (endSlot - ROOT_SLOT) * ENTRY.getRecordBytes();
    }
}
