package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.SequentialIdIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.function.BooleanSupplier;
import org.agrona.UnsafeApi;

/** The records of all known orders, their indexes by id and by client order id, and the FIFO of closed orders. */
public final class KnownOrders {
    private static final int MAX_RECORD_COUNT = EngineLimits.MAX_KNOWN_ORDERS + 2;
    private static final int INITIAL_RING_SIZE = 2 * EngineLimits.MAX_CLOSED_ORDERS;
    private static final long CLOSED_ORDER_RETENTION_MS = 10_000;
    private static final int BASE_FORGOTTEN_ORDERS_PER_BATCH = 1_024;

    /** Less than the length of a placement, so that batches of any size forget orders faster than they add them. */
    private static final int INPUT_BYTES_PER_FORGOTTEN_ORDER = 16;

    private static final int PREFETCH_GROUP_SIZE = 32;

    public final Table table;
    public final Table conditions;
    public final SequentialIdIndex orderById;

    private final HashIndex orderByClientId;
    private final long global;
    private final BooleanSupplier hasRulesV3;
    private final long hashSeed;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The indexes of the closed orders, oldest first from {@link #oldestClosedSlot}. */
    private final Region closedRing;

    private int ringSize = INITIAL_RING_SIZE;
    private int oldestClosedSlot;

    /** How many of the oldest closed orders have been prefetched. */
    private int prefetchedCount;

    private int closedCount;

    KnownOrders(Store store, long global, BooleanSupplier hasRulesV3) {
        this.global = global;
        this.hasRulesV3 = hasRulesV3;
        table = new Table(store, OrderRecord.LAYOUT, MAX_RECORD_COUNT);
        conditions = new Table(store, ConditionRecord.LAYOUT, MAX_RECORD_COUNT);
        orderById =
                new SequentialIdIndex(store, table, OrderRecord.ORDER_ID, OrderRecord.ID_CHAIN_NEXT, MAX_RECORD_COUNT);
        orderByClientId = new HashIndex(store, "client order id index", MAX_RECORD_COUNT);
        hashSeed = store.getHashSeed();
        closedRing = store.createRegion("closed orders", 2L * Integer.highestOneBit(MAX_RECORD_COUNT) * Integer.BYTES);
    }

    /** Returns the account's order with the padded client order id at the address {@code id}, or no record. */
    public long findByClientId(int accountId, long id) {
        int hash = ClientOrderIds.computeHash(hashSeed, accountId, id);
        long slot = orderByClientId.findFirstSlot(hash);
        for (; slot != HashIndex.NO_SLOT; slot = orderByClientId.findNextSlot(slot, hash)) {
            long order = table.getRecord(HashIndex.getValue(slot));
            if (OrderRecord.ACCOUNT_ID.get(order) == accountId
                    && ClientOrderIds.areEqual(id, OrderRecord.CLIENT_ORDER_ID.getAddress(order))) {
                return order;
            }
        }
        return NO_RECORD;
    }

    /** Returns the address where the search for a client order id starts, for prefetching. */
    public long getClientIdSlot(int accountId, long id) {
        return orderByClientId.getHomeSlot(ClientOrderIds.computeHash(hashSeed, accountId, id));
    }

    /** Returns the order's condition to read, which is the all-zero record if it has none. */
    public long getCondition(long order) {
        return conditions.getRecord(OrderRecord.CONDITION.get(order));
    }

    /** Returns the order's condition, and creates it if needed. A new one is writable. */
    public long claimCondition(long order) {
        if (OrderRecord.CONDITION.get(order) == NO_INDEX) {
            long condition = conditions.allocateRecord();
            ConditionRecord.ORDER_ID.set(condition, OrderRecord.ORDER_ID.get(order));
            OrderRecord.CONDITION.set(order, conditions.getIndex(condition));
        }
        return getCondition(order);
    }

    public void indexOrder(long order) {
        orderById.addRecord(order);
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            orderByClientId.addEntry(computeClientIdHash(order), table.getIndex(order));
        }
    }

    /** Starts the retention of an indexed, writable order that closes now. */
    void retainClosedOrder(long order) {
        OrderRecord.CLOSE_TIME_MS.set(order, RuleClocks.getServiceMs(global));
        appendClosedOrder(order);
        if (closedCount > EngineLimits.MAX_CLOSED_ORDERS && !hasRulesV3.getAsBoolean()) {
            forgetOldestClosedOrder();
        }
    }

    /** Appends an indexed, closed order to the FIFO. */
    public void appendClosedOrder(long order) {
        if (closedCount == ringSize) {
            growRing();
        }
        if (closedCount > 0) {
            OrderRecord.ACCOUNT_NEXT.set(getClosedOrder(closedCount - 1), table.getIndex(order));
        }
        closedRing.ensureUsed(getClosedOffset(closedCount) + Integer.BYTES);
        UnsafeApi.putInt(closedRing.getAddress() + getClosedOffset(closedCount), table.getIndex(order));
        closedCount++;
    }

    /** Doubles a full ring, by moving the slots before the oldest one to its end. */
    private void growRing() {
        long ringBytes = (long) ringSize * Integer.BYTES;
        long wrappedBytes = (long) oldestClosedSlot * Integer.BYTES;
        closedRing.ensureUsed(ringBytes + wrappedBytes);
        UnsafeApi.copyMemory(closedRing.getAddress(), closedRing.getAddress() + ringBytes, wrappedBytes);
        ringSize *= 2;
    }

    /** Returns whether a new order must be rejected, since no closed order is forgotten early to make room for it. */
    public boolean isFull() {
        return table.getRecordCount() >= EngineLimits.MAX_KNOWN_ORDERS && hasRulesV3.getAsBoolean();
    }

    public int getClosedCount() {
        return closedCount;
    }

    /** Returns the index of the order that closed first, or 0. */
    public int getOldestClosedIndex() {
        return closedCount == 0 ? NO_INDEX : table.getIndex(getClosedOrder(0));
    }

    /** Forgets one slice of the closed orders whose retention has ended. */
    public void forgetClosedOrders(int inputBytes) {
        long closeTimeMs = RuleClocks.getServiceMs(global) - CLOSED_ORDER_RETENTION_MS;
        int maxCount = BASE_FORGOTTEN_ORDERS_PER_BATCH
                + (hasRulesV3.getAsBoolean() ? inputBytes / INPUT_BYTES_PER_FORGOTTEN_ORDER : 0);
        for (int i = 0; i < maxCount && closedCount > 0; i++) {
            if (OrderRecord.CLOSE_TIME_MS.get(getClosedOrder(0)) > closeTimeMs) {
                return;
            }
            forgetOldestClosedOrder();
        }
    }

    /** Prepares a return to rules version 2: clears the later fields, and converts close times to log time. */
    void clearLaterFields() {
        for (int index = 1; index < table.getIndexLimit(); index++) {
            long order = table.getRecord(index);
            if (OrderRecord.UPDATE_AGE.get(order) != 0) {
                table.prepareWrite(order);
                OrderRecord.UPDATE_AGE.set(order, 0);
            }
        }
        for (int index = 1; index < conditions.getIndexLimit(); index++) {
            long condition = conditions.getRecord(index);
            if (ConditionRecord.REQUESTED_LOTS.get(condition) != 0
                    || ConditionRecord.UPDATE_TIME_MS.get(condition) != 0) {
                conditions.prepareWrite(condition);
                ConditionRecord.REQUESTED_LOTS.set(condition, 0);
                ConditionRecord.UPDATE_TIME_MS.set(condition, 0);
            }
        }
        for (int distance = 0; distance < closedCount; distance++) {
            table.prepareWrite(getClosedOrder(distance));
            OrderRecord.CLOSE_CAUSE.set(getClosedOrder(distance), 0);
            OrderRecord.CLOSE_TIME_MS.add(getClosedOrder(distance), GlobalRecord.OUTAGE_MS.get(global));
        }
    }

    /** Frees an order that is in no index. */
    void freeOrder(long order) {
        if (OrderRecord.CONDITION.get(order) != NO_INDEX) {
            conditions.freeRecord(getCondition(order));
        }
        table.freeRecord(order);
    }

    long getLiveBytes() {
        return table.getLiveBytes()
                + conditions.getLiveBytes()
                + orderById.getLiveBytes()
                + orderByClientId.getLiveBytes();
    }

    private void forgetOldestClosedOrder() {
        if (prefetchedCount == 0) {
            prefetchOldestClosedOrders();
        }
        prefetchedCount--;
        long order = getClosedOrder(0);
        oldestClosedSlot = (oldestClosedSlot + 1) & (ringSize - 1);
        closedCount--;
        orderById.removeRecord(order);
        orderByClientId.removeEntry(computeClientIdHash(order), table.getIndex(order));
        freeOrder(order);
    }

    private void prefetchOldestClosedOrders() {
        prefetchedCount = Math.min(closedCount, PREFETCH_GROUP_SIZE);
        for (int i = 0; i < prefetchedCount; i++) {
            OrderRecord.prefetchBothLines(getClosedOrder(i));
        }
        for (int i = 0; i < prefetchedCount; i++) {
            orderById.prefetchBucket(OrderRecord.ORDER_ID.get(getClosedOrder(i)));
            prefetcher.touchLine(orderByClientId.getHomeSlot(computeClientIdHash(getClosedOrder(i))));
        }
    }

    private long getClosedOrder(int distance) {
        return table.getRecord(UnsafeApi.getInt(closedRing.getAddress() + getClosedOffset(distance)));
    }

    private long getClosedOffset(int distance) {
        return (long) ((oldestClosedSlot + distance) & (ringSize - 1)) * Integer.BYTES;
    }

    private int computeClientIdHash(long order) {
        return ClientOrderIds.computeHash(
                hashSeed, OrderRecord.ACCOUNT_ID.get(order), OrderRecord.CLIENT_ORDER_ID.getAddress(order));
    }
}
