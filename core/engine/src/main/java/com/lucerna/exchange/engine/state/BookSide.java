package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;

/**
 * The bids or the asks of one market. Prices map to ranks, in which the best price is the lowest on both sides. Each
 * level is a FIFO queue of orders.
 */
public final class BookSide {
    public static final int NO_LEVEL = 0;

    private final int id;
    /** The rank of a price is the price XOR this mask. */
    private final int rankMask;

    private final LevelPages pages;
    private final long ordersAddress;
    private final SortedIndex pageByFirstRank;
    private final LiveOrderIndex liveOrders;
    private boolean isIndexActive;
    private int bestLevelId = NO_LEVEL;
    private long bestRank = Long.MAX_VALUE;
    private int orderCount;

    BookSide(int marketId, int side, LevelPages pages, Table orders, Table treeNodes) {
        id = getBookId(marketId, side);
        rankMask = getRankMask(side);
        this.pages = pages;
        ordersAddress = orders.getAddress();
        pageByFirstRank = new SortedIndex(treeNodes);
        liveOrders = new LiveOrderIndex(this, orders, treeNodes);
    }

    public static int getBookId(int marketId, int side) {
        return 2 * marketId + side;
    }

    static int getRankMask(int side) {
        return (side - Sides.SELL) >>> 1;
    }

    public int getId() {
        return id;
    }

    public int getOrderCount() {
        return orderCount;
    }

    /** Returns whether an opposite order with the limit {@code priceTicks} reaches this side's best order. */
    public boolean isReachedBy(int priceTicks) {
        return bestRank <= (priceTicks ^ rankMask);
    }

    /** Returns whether {@code priceTicks} comes after {@code otherPriceTicks} in matching order. */
    public boolean isWorsePrice(int priceTicks, int otherPriceTicks) {
        return (priceTicks ^ rankMask) > (otherPriceTicks ^ rankMask);
    }

    /** Returns whether a resting order comes after another in matching order. */
    public boolean isLaterOrder(long order, long otherOrder) {
        int priceTicks = OrderRecord.PRICE_TICKS.get(order);
        int otherPriceTicks = OrderRecord.PRICE_TICKS.get(otherOrder);
        return priceTicks == otherPriceTicks
                ? OrderRecord.PRIORITY.get(order) > OrderRecord.PRIORITY.get(otherOrder)
                : isWorsePrice(priceTicks, otherPriceTicks);
    }

    public LiveOrderIndex getLiveOrders() {
        return liveOrders;
    }

    boolean isIndexActive() {
        return isIndexActive;
    }

    void setIndexActive(boolean isActive) {
        isIndexActive = isActive;
    }

    int getPriceRank(int priceTicks) {
        return priceTicks ^ rankMask;
    }

    public int getBestLevelId() {
        return bestLevelId;
    }

    public int getPriceTicks(int levelId) {
        return getRank(levelId) ^ rankMask;
    }

    public long getTotalLots(int levelId) {
        return LevelPages.TOTAL_LOTS.get(pages.getLevel(levelId));
    }

    /** Returns the first order of a level, or no record for {@link #NO_LEVEL}. */
    public long findFirstOrder(int levelId) {
        return LevelPages.QUEUE.findFirst(ordersAddress, pages.getLevel(levelId));
    }

    /** Returns the order after {@code order} in matching order, or no record. */
    public long findNextOrder(long order) {
        long next = LevelPages.QUEUE.findNext(ordersAddress, order);
        return next != NO_RECORD ? next : findFirstOrder(findNextLevelId(OrderRecord.LEVEL.get(order)));
    }

    /** Returns the first order from {@code order} on that can trade at {@code nowMs}, or no record. */
    public long findLiveOrderFrom(long order, OpenOrders openOrders, long nowMs) {
        return order == NO_RECORD || openOrders.canTrade(order, nowMs)
                ? order
                : liveOrders.findLiveOrderAfter(order, openOrders, nowMs);
    }

    /** Returns the first order after (price, priority) in matching order, or no record. Any values are allowed. */
    public long findOrderAfter(long priceTicks, long priority) {
        long clampedTicks = Math.clamp(priceTicks, -1, Integer.MAX_VALUE + 1L);
        long rank = rankMask == 0 ? clampedTicks : Integer.MAX_VALUE - clampedTicks;
        int levelId = findLevelIdFrom(Math.max(0, rank));
        if (levelId == NO_LEVEL || getRank(levelId) != rank) {
            return findFirstOrder(levelId);
        }
        long order = pages.queueSeekIndex.findFirstAbove(levelId, pages.getLevel(levelId), priority);
        return order != NO_RECORD ? order : findFirstOrder(findNextLevelId(levelId));
    }

    /** Returns the next worse level that has an order, or {@link #NO_LEVEL}. */
    public int findNextLevelId(int levelId) {
        int pageIndex = levelId >>> LevelPages.SLOT_BITS;
        int nextLevelId = findLevelIdInPage(pageIndex, (levelId & LevelPages.SLOT_MASK) + 1);
        return nextLevelId != NO_LEVEL
                ? nextLevelId
                : findLevelIdInPage(pageByFirstRank.findHigherValue(getRank(levelId), 0), 0);
    }

    /** Returns the level of this price, which may be empty, or a level of the unused page 0 if it has no page. */
    int findLevelId(int priceTicks) {
        return pages.findLevelId(id, priceTicks ^ rankMask, pageByFirstRank);
    }

    void appendOrder(long order) {
        int priceTicks = OrderRecord.PRICE_TICKS.get(order);
        int levelId = findLevelId(priceTicks);
        boolean isOpen = LevelPages.QUEUE.head().get(pages.getLevel(levelId)) != NO_INDEX;
        OrderRecord.LEVEL.set(order, isOpen ? levelId : openLevel(levelId, priceTicks ^ rankMask));
        appendToLevel(order);
        if (isIndexActive) {
            liveOrders.addOrder(order);
        }
    }

    /** For a restore: returns the level of a price, and opens it if needed. It writes to structures that all books share. */
    public int claimLevel(int priceTicks) {
        int levelId = findLevelId(priceTicks);
        return pages.isOccupied(levelId) ? levelId : openLevel(levelId, priceTicks ^ rankMask);
    }

    /** Queues an order whose level is set. A restore may call it concurrently for different book sides. */
    public void appendToLevel(long order) {
        int levelId = OrderRecord.LEVEL.get(order);
        pages.queueSeekIndex.addRecord(levelId, order);
        orderCount++;

        long level = pages.getLevel(levelId);
        LevelPages.QUEUE.appendRecord(ordersAddress, level, order);
        LevelPages.TOTAL_LOTS.add(level, OrderRecord.getRemainingLots(order));
    }

    void removeOrder(long order) {
        if (isIndexActive) {
            liveOrders.removeOrder(order);
        }
        int levelId = OrderRecord.LEVEL.get(order);
        long level = pages.getLevel(levelId);
        LevelPages.QUEUE.removeRecord(ordersAddress, level, order);
        LevelPages.TOTAL_LOTS.add(level, -OrderRecord.getRemainingLots(order));
        OrderRecord.LEVEL.set(order, NO_LEVEL);
        pages.queueSeekIndex.removeRecord(levelId, order);
        orderCount--;
        if (LevelPages.QUEUE.head().get(level) == NO_INDEX) {
            closeLevel(levelId);
        }
    }

    void reduceLevel(long order, int lots) {
        LevelPages.TOTAL_LOTS.add(pages.getLevel(OrderRecord.LEVEL.get(order)), -lots);
    }

    private int openLevel(int foundLevelId, int rank) {
        int pageIndex = foundLevelId >>> LevelPages.SLOT_BITS;
        int slot = rank & LevelPages.SLOT_MASK;
        if (pageIndex == NO_INDEX) {
            pageIndex = pages.createPage(LevelPages.getPageKey(id, rank));
            pageByFirstRank.addEntry(rank - slot, 0, pageIndex);
        }
        LevelPages.OCCUPIED_SLOTS.add(pages.getPage(pageIndex), 1L << slot);
        pages.levelCount++;
        int levelId = pageIndex << LevelPages.SLOT_BITS | slot;
        if (rank < bestRank) {
            bestRank = rank;
            bestLevelId = levelId;
        }
        return levelId;
    }

    private void closeLevel(int levelId) {
        int pageIndex = levelId >>> LevelPages.SLOT_BITS;
        pages.levelCount--;
        if (LevelPages.OCCUPIED_SLOTS.add(pages.getPage(pageIndex), -(1L << (levelId & LevelPages.SLOT_MASK))) == 0) {
            int rank = getRank(levelId);
            pageByFirstRank.removeEntry(rank & ~LevelPages.SLOT_MASK, 0);
            pages.freePage(pageIndex);
        }
        if (levelId == bestLevelId) {
            bestLevelId = findLevelIdInPage(pageByFirstRank.getFirstValue(), 0);
            bestRank = bestLevelId == NO_LEVEL ? Long.MAX_VALUE : getRank(bestLevelId);
        }
    }

    private int findLevelIdFrom(long rank) {
        long firstRank = rank & ~LevelPages.SLOT_MASK;
        int levelId = findLevelIdInPage(pageByFirstRank.findFloorValue(firstRank, 0), (int) (rank - firstRank));
        return levelId != NO_LEVEL ? levelId : findLevelIdInPage(pageByFirstRank.findHigherValue(firstRank, 0), 0);
    }

    private int findLevelIdInPage(int pageIndex, int firstSlot) {
        long occupiedSlots = LevelPages.OCCUPIED_SLOTS.get(pages.getPage(pageIndex)) & (-1L << firstSlot);
        return occupiedSlots == 0 || firstSlot > LevelPages.SLOT_MASK
                ? NO_LEVEL
                : pageIndex << LevelPages.SLOT_BITS | Long.numberOfTrailingZeros(occupiedSlots);
    }

    private int getRank(int levelId) {
        return (int) LevelPages.KEY.get(pages.getPage(levelId >>> LevelPages.SLOT_BITS))
                | (levelId & LevelPages.SLOT_MASK);
    }
}
