package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.ListSeekIndex;
import com.lucerna.exchange.engine.memory.RecordList;
import com.lucerna.exchange.engine.memory.RecordType;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The price levels of all books, in pages of 64 adjacent prices. A cache finds a page, so an order at a price that
 * is in use touches no tree. A level's id is its page's index times 64 plus its slot. All of it is derived state.
 */
final class LevelPages {
    static final int SLOT_BITS = 6;
    static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    private static final Layout PAGE = new Layout("level page", 32);
    /** The book side's id and the page's first rank, in the high and low halves. */
    static final Field.Int64 KEY = PAGE.addInt64("key");
    /** Bit {@code slot} is set if that level has an order. */
    static final Field.Int64 OCCUPIED_SLOTS = PAGE.addInt64("occupiedSlots");

    private static final RecordType PAGE_TYPE = PAGE.createType();
    private static final int LEVEL_BYTES = 16;
    static final Field.Int64 TOTAL_LOTS = new Field.Int64("totalLots", 0);
    static final RecordList QUEUE = new RecordList(
            OrderRecord.TYPE,
            new Field.Int32("firstOrder", 8),
            new Field.Int32("lastOrder", 12),
            OrderRecord.LEVEL_PREVIOUS,
            OrderRecord.LEVEL_NEXT);

    /** A page is freed with its last level. */
    private static final int MAX_PAGE_COUNT = EngineLimits.MAX_PRICE_LEVELS;

    private static final int RECENT_PAGE_COUNT = 128;

    /** One cache line more than a power of 2, so that equal prices of different books use different cache sets. */
    private static final int RECENT_PAGES_BYTES = RECENT_PAGE_COUNT * Long.BYTES + BitUtil.CACHE_LINE_LENGTH;

    /** The list id is the level id. */
    final ListSeekIndex queueSeekIndex;

    private final Table pages;
    private final long pagesAddress;
    private final Region levels;
    private final long levelsAddress;

    /**
     * For each book side, a direct-mapped cache in front of its tree of pages: the page's number in the high half and its
     * index in the low half. Pages near the best price share a few cache lines here, but have one each in the tree.
     */
    private final long recentPagesAddress;

    int levelCount;

    LevelPages(Store store, Table orders) {
        queueSeekIndex = new ListSeekIndex(
                store, orders, QUEUE, OrderRecord.PRIORITY, OrderRecord.ORDER_ID, EngineLimits.MAX_OPEN_ORDERS);
        pages = Table.createDerivedTable(store, PAGE, MAX_PAGE_COUNT);
        levels = store.createRegion("price levels", ((MAX_PAGE_COUNT + 1L) << SLOT_BITS) * LEVEL_BYTES);
        levelsAddress = levels.getAddress();
        pagesAddress = pages.getAddress();
        recentPagesAddress = store.createRegion(
                        "recent pages", 2L * (EngineLimits.MAX_MARKET_ID + 1) * RECENT_PAGES_BYTES)
                .getAddress();
    }

    long getLevel(int levelId) {
        return levelsAddress + (long) levelId * LEVEL_BYTES;
    }

    long getPage(int pageIndex) {
        return PAGE_TYPE.getRecord(pagesAddress, pageIndex);
    }

    /** Returns the address of the cache entry for a rank of a book side. */
    private long getRecentPageEntry(int bookId, int rank) {
        return recentPagesAddress
                + (long) bookId * RECENT_PAGES_BYTES
                + (long) ((rank >>> SLOT_BITS) & (RECENT_PAGE_COUNT - 1)) * Long.BYTES;
    }

    /** Returns the level of a rank, which may be empty, or a level of the unused page 0 if the rank has no page. */
    int findLevelId(int bookId, int rank, SortedIndex pageByFirstRank) {
        int pageNumber = rank >>> SLOT_BITS;
        long entryAddress = getRecentPageEntry(bookId, rank);
        long entry = UnsafeApi.getLong(entryAddress);
        int pageIndex = (int) entry;
        if (entry >>> Integer.SIZE != pageNumber || pageIndex == NO_INDEX) {
            pageIndex = pageByFirstRank.findFloorValue(rank & ~SLOT_MASK, 0);
            UnsafeApi.putLong(entryAddress, (long) pageNumber << Integer.SIZE | pageIndex);
        }
        return pageIndex << SLOT_BITS | (rank & SLOT_MASK);
    }

    /** Like {@link #findLevelId}, but returns a level of any page if the rank's page is not in the cache. */
    int guessLevelId(int bookId, int rank) {
        return UnsafeApi.getInt(getRecentPageEntry(bookId, rank)) << SLOT_BITS | (rank & SLOT_MASK);
    }

    boolean isOccupied(int levelId) {
        return (OCCUPIED_SLOTS.get(getPage(levelId >>> SLOT_BITS)) >>> (levelId & SLOT_MASK) & 1) != 0;
    }

    static long getPageKey(int bookId, int rank) {
        return (long) bookId << Integer.SIZE | Integer.toUnsignedLong(rank & ~SLOT_MASK);
    }

    int createPage(long key) {
        long page = pages.allocateRecord();
        int pageIndex = pages.getIndex(page);
        KEY.set(page, key);
        levels.ensureUsed(((pageIndex + 1L) << SLOT_BITS) * LEVEL_BYTES);
        return pageIndex;
    }

    /** Frees a page whose levels are all empty, and therefore zero. */
    void freePage(int pageIndex) {
        long key = KEY.get(getPage(pageIndex));
        UnsafeApi.putLong(getRecentPageEntry((int) (key >>> Integer.SIZE), (int) key), 0);

        pages.freeRecord(getPage(pageIndex));
    }

    long getUnusedLevelBytes() {
        return (((long) pages.getRecordCount() << SLOT_BITS) - levelCount) * LEVEL_BYTES;
    }

    long getLiveBytes() {
        return pages.getLiveBytes() + (long) levelCount * LEVEL_BYTES;
    }
}
