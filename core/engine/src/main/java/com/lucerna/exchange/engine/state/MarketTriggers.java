package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.StopPrices;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.Arrays;

/**
 * A market's untriggered orders that are not deferred, by the price that they await. A <b>slot</b> is a price source and a direction.
 * An index has the key (price times the slot's sign, order id), so its first entries are those that the price has reached.
 *
 * <p>A price that has reached a stop stays in a {@link PriceQueue} until that stop has fired or followed it, and later ones wait behind
 * it. Trailing stops follow only the oldest, so every queued price is later than their extremes, and can fire any indexed order.
 *
 * <p>A later order that a queued price would reach is deferred and <b>waits</b> for the first price after those. Once that is the
 * queue's head, the order is <b>ready</b>, and the head stays until the order is indexed.
 */
public final class MarketTriggers {
    /** The mark rising, the mark falling, the last price rising and the last price falling, which is also their firing order. */
    public static final int SLOT_COUNT = 4;

    private static final int FALLING = 1;
    private static final int LAST_PRICE = 2;

    private final long marketRecord;

    /** By the price at which the order fires. A trailing stop is here from its activation. */
    private final SortedIndex[] firingIndexes = new SortedIndex[SLOT_COUNT];

    /** The trailing stops, by the price that activates them or is their next extreme. */
    private final SortedIndex[] trailingIndexes = new SortedIndex[SLOT_COUNT];

    /** The waiting orders of the mark and of the last price. The key is (first price number, order id). */
    private final SortedIndex[] waitingIndexes = new SortedIndex[2];

    private final PriceQueue markQueue;
    private final PriceQueue lastPriceQueue;

    private int orderCount;
    private int lastPriceOrderCount;

    MarketTriggers(Table table, long marketRecord, Table nodes) {
        markQueue = new PriceQueue(table, marketRecord, MarketRecord.QUEUED_MARKS_TICKS, MarketRecord.MARK_HEAD_NUMBER);
        lastPriceQueue = new PriceQueue(
                table, marketRecord, MarketRecord.QUEUED_LAST_PRICES_TICKS, MarketRecord.LAST_PRICE_HEAD_NUMBER);
        this.marketRecord = marketRecord;
        Arrays.setAll(waitingIndexes, _ -> new SortedIndex(nodes));
        Arrays.setAll(firingIndexes, _ -> new SortedIndex(nodes));
        Arrays.setAll(trailingIndexes, _ -> new SortedIndex(nodes));
    }

    public static int getSlot(int triggerKind, int stopFlags) {
        return (triggerKind == TriggerKind.MARK_AT_OR_ABOVE.value() ? 0 : FALLING)
                | ((stopFlags & OrderExtensionRecord.LAST_PRICE) == 0 ? 0 : LAST_PRICE);
    }

    public static int getSlot(long extension) {
        return getSlot(
                OrderExtensionRecord.TRIGGER_KIND.get(extension), OrderExtensionRecord.STOP_FLAGS.get(extension));
    }

    /** Returns +1 for a trigger at or above its price, and -1 for one at or below. */
    public static long getSign(int slot) {
        return (slot & FALLING) == 0 ? 1 : -1;
    }

    /** Returns the price that a slot follows. The mark stands in for the last price until the first trade. */
    public int getPriceTicks(int slot) {
        int lastTicks = (slot & LAST_PRICE) == 0 ? 0 : MarketRecord.LAST_PRICE_TICKS.get(marketRecord);
        return lastTicks == 0 ? MarketRecord.MARK_PRICE_TICKS.get(marketRecord) : lastTicks;
    }

    /** Returns the key of the slot's present price. */
    public long getPresentKey(int slot) {
        return getSign(slot) * getPriceTicks(slot);
    }

    /** Returns the highest key that the slot's present price or a queued one has reached. */
    public long getReachedKey(int slot) {
        return Math.max(getPresentKey(slot), getQueue(slot).findMaxKey(getSign(slot)));
    }

    /** Returns the price that the slot's trailing stops follow next. */
    int getOldestPriceTicks(int slot) {
        return getQueuedPriceTicks(slot, 0);
    }

    /** The present price follows the queued ones. */
    private int getQueuedPriceTicks(int slot, int index) {
        int priceTicks = getQueue(slot).getPriceTicks(index);
        return priceTicks == 0 ? getPriceTicks(slot) : priceTicks;
    }

    private PriceQueue getQueue(int slot) {
        return (slot & LAST_PRICE) == 0 ? markQueue : lastPriceQueue;
    }

    public boolean hasQueuedPrices() {
        return !markQueue.isEmpty() || !lastPriceQueue.isEmpty();
    }

    /** Sets the mark and the last price of a writable market. With {@code isCurrent}, stops can still fire at the old ones. */
    void setPrices(int markTicks, int lastTicks, boolean isCurrent) {
        int oldMarkTicks = getPriceTicks(0);
        int oldLastTicks = getPriceTicks(LAST_PRICE);
        MarketRecord.MARK_PRICE_TICKS.set(marketRecord, markTicks);
        MarketRecord.LAST_PRICE_TICKS.set(marketRecord, lastTicks);
        if (orderCount != 0) {
            queuePrice(0, oldMarkTicks, isCurrent);
            queuePrice(LAST_PRICE, oldLastTicks, isCurrent);
        }
    }

    private void queuePrice(int slot, int oldTicks, boolean isCurrent) {
        int newTicks = getPriceTicks(slot);
        if (newTicks == oldTicks) {
            return;
        }
        if (isCurrent && (!getQueue(slot).isEmpty() || isAwaited(slot, oldTicks, newTicks))) {
            getQueue(slot).addTurningPoint(oldTicks, newTicks);
        }
        dropSeenPrices(slot);
    }

    /** Must follow each removal of an order from the indexes, and each move of a trailing stop. */
    void dropSeenPrices(int slot) {
        while (!getQueue(slot).isEmpty() && !isAwaited(slot, getOldestPriceTicks(slot), getQueuedPriceTicks(slot, 1))) {
            getQueue(slot).removePrices(0, 1);
        }
    }

    public void dropQueuedPrices() {
        markQueue.removePrices(0, PriceQueue.CAPACITY);
        lastPriceQueue.removePrices(0, PriceQueue.CAPACITY);
    }

    /** Drops the oldest price of each queue, although it has reached an order. */
    public void dropOldestPrices() {
        for (int slot = 0; slot < SLOT_COUNT; slot += LAST_PRICE) {
            getQueue(slot).removePrices(0, 1);
            dropSeenPrices(slot);
        }
    }

    /**
     * Returns whether the slot's source has a ready order, or {@code priceTicks} has reached an order in the direction from which
     * {@code nextTicks} returns.
     */
    private boolean isAwaited(int sourceSlot, int priceTicks, int nextTicks) {
        int slot = (sourceSlot & LAST_PRICE) | (priceTicks > nextTicks ? 0 : FALLING);
        return hasReadyOrder(slot)
                || (priceTicks != nextTicks
                        && Math.min(getFirstKey(firingIndexes[slot]), getFirstKey(trailingIndexes[slot]))
                                <= getSign(slot) * priceTicks);
    }

    private SortedIndex getWaitingIndex(int slot) {
        return waitingIndexes[slot / LAST_PRICE];
    }

    private boolean hasReadyOrder(int slot) {
        return getFirstKey(getWaitingIndex(slot)) <= getQueue(slot).getHeadNumber();
    }

    /** Returns the table index of the first ready order, or {@link Table#NO_INDEX}. */
    public int findReadyOrderIndex() {
        for (int slot = 0; slot < SLOT_COUNT; slot += LAST_PRICE) {
            if (hasReadyOrder(slot)) {
                return getWaitingIndex(slot).getFirstValue();
            }
        }
        return Table.NO_INDEX;
    }

    /** Returns the table index of a waiting order, ready or not, or {@link Table#NO_INDEX}. */
    int findWaitingOrderIndex() {
        for (SortedIndex index : waitingIndexes) {
            if (!index.isEmpty()) {
                return index.getFirstValue();
            }
        }
        return Table.NO_INDEX;
    }

    /** Makes a writable order that is in no index wait for the prices after those that are queued now. */
    public void storeFirstPriceNumber(long extension) {
        OrderExtensionRecord.FIRST_PRICE_NUMBER.set(
                extension, getQueue(getSlot(extension)).getEndNumber());
    }

    static boolean isWaiting(long extension) {
        return OrderExtensionRecord.FIRST_PRICE_NUMBER.get(extension) != 0;
    }

    void addWaitingOrder(long extension, int orderIndex) {
        int slot = getSlot(extension);
        getWaitingIndex(slot)
                .addEntry(
                        OrderExtensionRecord.FIRST_PRICE_NUMBER.get(extension),
                        OrderExtensionRecord.ORDER_ID.get(extension),
                        orderIndex);
        addToCounts(slot, 1);
    }

    void removeWaitingOrder(long extension) {
        int slot = getSlot(extension);
        getWaitingIndex(slot)
                .removeEntry(
                        OrderExtensionRecord.FIRST_PRICE_NUMBER.get(extension),
                        OrderExtensionRecord.ORDER_ID.get(extension));
        addToCounts(slot, -1);
    }

    /** Returns whether a queued price would fire or move an order that is not indexed. That price may be older than the order. */
    public boolean isReachedByQueue(long extension) {
        int slot = getSlot(extension);
        return (canFire(extension)
                        && computeFiringKey(extension) <= getQueue(slot).findMaxKey(getSign(slot)))
                || (isTrailing(extension)
                        && computeTrailingKey(extension) <= getQueue(slot).findMaxKey(-getSign(slot)));
    }

    public boolean isFiringAtPresentPrice(long extension) {
        return canFire(extension) && computeFiringKey(extension) <= getPresentKey(getSlot(extension));
    }

    boolean isMovedByPresentPrice(long extension) {
        return isTrailing(extension) && computeTrailingKey(extension) <= -getPresentKey(getSlot(extension));
    }

    public SortedIndex getFiringIndex(int slot) {
        return firingIndexes[slot];
    }

    boolean isEmpty() {
        return orderCount == 0;
    }

    /** Returns whether a trade can make an order due. */
    public boolean followsLastPrice() {
        return lastPriceOrderCount != 0;
    }

    private static long getFirstKey(SortedIndex index) {
        return index.isEmpty() ? Long.MAX_VALUE : index.getFirstMajor();
    }

    /** Returns whether an order is due or waits, or a trailing stop has a price to follow. */
    public boolean hasReachedOrder() {
        for (int slot = 0; slot < SLOT_COUNT && orderCount != 0; slot++) {
            if (getFirstKey(firingIndexes[slot]) <= getReachedKey(slot)
                    || hasTrailingMove(slot)
                    || !getWaitingIndex(slot).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the table index of the first trailing stop that has a price to follow, or {@link Table#NO_INDEX}. */
    public int findTrailingOrderIndex() {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            if (hasTrailingMove(slot)) {
                return trailingIndexes[slot].getFirstValue();
            }
        }
        return Table.NO_INDEX;
    }

    private boolean hasTrailingMove(int slot) {
        return getFirstKey(trailingIndexes[slot]) <= getSign(slot) * getOldestPriceTicks(slot);
    }

    boolean isFiringPriceReached(long extension) {
        return canFire(extension) && computeFiringKey(extension) <= getReachedKey(getSlot(extension));
    }

    void addOrder(long extension, int orderIndex) {
        int slot = getSlot(extension);
        long orderId = OrderExtensionRecord.ORDER_ID.get(extension);
        if (canFire(extension)) {
            firingIndexes[slot].addEntry(computeFiringKey(extension), orderId, orderIndex);
        }
        if (isTrailing(extension)) {
            trailingIndexes[slot ^ FALLING].addEntry(computeTrailingKey(extension), orderId, orderIndex);
        }
        addToCounts(slot, 1);
    }

    void removeOrder(long extension) {
        int slot = getSlot(extension);
        long orderId = OrderExtensionRecord.ORDER_ID.get(extension);
        if (canFire(extension)) {
            firingIndexes[slot].removeEntry(computeFiringKey(extension), orderId);
        }
        if (isTrailing(extension)) {
            trailingIndexes[slot ^ FALLING].removeEntry(computeTrailingKey(extension), orderId);
        }
        addToCounts(slot, -1);
    }

    private void addToCounts(int slot, int change) {
        orderCount += change;
        lastPriceOrderCount += (slot & LAST_PRICE) == 0 ? 0 : change;
    }

    private static boolean isTrailing(long extension) {
        return OrderExtensionRecord.CALLBACK_PPM.get(extension) != 0;
    }

    private static boolean canFire(long extension) {
        return !isTrailing(extension) || OrderExtensionRecord.EXTREME_TICKS.get(extension) != 0;
    }

    private static long computeFiringKey(long extension) {
        long sign = getSign(getSlot(extension));
        int extremeTicks = OrderExtensionRecord.EXTREME_TICKS.get(extension);
        return isTrailing(extension)
                ? sign * extremeTicks
                        + StopPrices.computeCallbackTicks(
                                extremeTicks, OrderExtensionRecord.CALLBACK_PPM.get(extension))
                : sign * OrderExtensionRecord.TRIGGER_PRICE_TICKS.get(extension);
    }

    private static long computeTrailingKey(long extension) {
        long sign = -getSign(getSlot(extension));
        int extremeTicks = OrderExtensionRecord.EXTREME_TICKS.get(extension);
        return extremeTicks == 0
                ? sign * OrderExtensionRecord.TRIGGER_PRICE_TICKS.get(extension)
                : sign * extremeTicks + 1;
    }
}
