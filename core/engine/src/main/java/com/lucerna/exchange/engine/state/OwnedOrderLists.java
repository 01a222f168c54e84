package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordList;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import org.agrona.UnsafeApi;

/**
 * For each owner and side key, the {@link OwnedOrders} by order id. A list is a chain of chunks with up to ten order indexes, so a ladder
 * is read from a few cache lines, and an order that knows its chunk is removed in O(1). No list or chunk is empty. It is derived state.
 */
final class OwnedOrderLists {
    private static final Layout CHUNK = new Layout("chunk of owned orders", 64);
    private static final Field.Int32 LIST_INDEX = CHUNK.addInt32("listIndex");
    private static final Field.Int32 ORDER_COUNT = CHUNK.addInt32("orderCount");
    private static final int CHUNK_CAPACITY = 10;
    private static final Field.Bytes ORDER_INDEXES = CHUNK.addBytes("orderIndexes", CHUNK_CAPACITY * Integer.BYTES);

    private static final Layout LIST = new Layout("list of owned orders", 64);
    private static final Field.Int64 OWNER = LIST.addInt64("owner");
    private static final Field.Int32 SIDE_KEY = LIST.addInt32("sideKey");
    private static final RecordList CHUNKS = new RecordList(
            CHUNK.createType(),
            LIST.addInt32("firstChunk"),
            LIST.addInt32("lastChunk"),
            CHUNK.addInt32("previous"),
            CHUNK.addInt32("next"));

    /** No market has this side key. Its record has no orders, but the ends of the chain of the owner's lists. */
    private static final int ROOT_KEY = 0;

    private static final RecordList SIDES = new RecordList(
            LIST.createType(),
            LIST.addInt32("firstList"),
            LIST.addInt32("lastList"),
            LIST.addInt32("previous"),
            LIST.addInt32("next"));

    /** An order has up to two owners. */
    private static final int MAX_CHUNK_COUNT = 2 * EngineLimits.MAX_OPEN_ORDERS;
    /** Further requests are left out. */
    private static final int MAX_PREFETCH_COUNT = 256;

    private final Table orders;
    private final Table chunks;
    private final Table lists;
    private final HashIndex listByKey;
    private final long hashSeed;
    private final Prefetcher prefetcher = new Prefetcher();
    private final int[] prefetchHashes = new int[MAX_PREFETCH_COUNT];
    private final long[] prefetchAddresses = new long[MAX_PREFETCH_COUNT];
    private int prefetchCount;

    OwnedOrderLists(Store store, Table orders) {
        this.orders = orders;
        chunks = Table.createDerivedTable(store, CHUNK, MAX_CHUNK_COUNT);
        lists = Table.createDerivedTable(store, LIST, 2 * MAX_CHUNK_COUNT);
        listByKey = new HashIndex(store, "index of owned orders", 2 * MAX_CHUNK_COUNT);
        hashSeed = store.getHashSeed();
    }

    boolean isEmpty() {
        return lists.getRecordCount() == 0;
    }

    long getLiveBytes() {
        return chunks.getLiveBytes() + lists.getLiveBytes() + listByKey.getLiveBytes();
    }

    /** Returns the list, or no record if the owner has no order on the side. */
    long findList(long owner, int sideKey) {
        int hash = computeHash(owner, sideKey);
        for (long slot = listByKey.findFirstSlot(hash);
                slot != HashIndex.NO_SLOT;
                slot = listByKey.findNextSlot(slot, hash)) {
            long list = lists.getRecord(HashIndex.getValue(slot));
            if (OWNER.get(list) == owner && SIDE_KEY.get(list) == sideKey) {
                return list;
            }
        }
        return NO_RECORD;
    }

    /** Returns one of the owner's lists, or no record. No result may depend on their order. */
    long findFirstList(long owner) {
        long root = findList(owner, ROOT_KEY);
        return root == NO_RECORD ? NO_RECORD : SIDES.findFirst(lists.getAddress(), root);
    }

    long findNextList(long list) {
        return SIDES.findNext(lists.getAddress(), list);
    }

    long getFirstOrder(long list) {
        return getOrder(CHUNKS.findFirst(chunks.getAddress(), list), 0);
    }

    /** Stores the list's orders with ids above {@code minOrderId} in ascending order, and returns their count. They must fit. */
    int listOrders(long list, long minOrderId, long[] listedOrders) {
        int count = 0;
        for (long chunk = findStartChunk(list, minOrderId);
                chunk != NO_RECORD;
                chunk = CHUNKS.findNext(chunks.getAddress(), chunk)) {
            for (int slot = 0; slot < ORDER_COUNT.get(chunk); slot++) {
                long order = getOrder(chunk, slot);
                // Without a minimum no order is read here, so the misses overlap.
                if (minOrderId == 0 || OrderRecord.ORDER_ID.get(order) > minOrderId) {
                    OrderRecord.prefetchBothLines(order);
                    listedOrders[count++] = order;
                }
            }
        }
        return count;
    }

    /** It searches from the end, because the orders up to {@code minOrderId} can be many. */
    private long findStartChunk(long list, long minOrderId) {
        long chunk = getLastChunk(list);
        while (CHUNKS.previous().get(chunk) != NO_INDEX
                && (minOrderId == 0 || OrderRecord.ORDER_ID.get(getOrder(chunk, 0)) > minOrderId)) {
            chunk = chunks.getRecord(CHUNKS.previous().get(chunk));
        }
        return chunk;
    }

    /** Appends an order whose id exceeds those in its list, and returns the index of its chunk. */
    int addOrder(long owner, int sideKey, long order) {
        long list = claimList(owner, sideKey);
        long chunk = getLastChunk(list);
        if (chunk == NO_RECORD || ORDER_COUNT.get(chunk) == CHUNK_CAPACITY) {
            chunk = chunks.allocateRecord();
            LIST_INDEX.set(chunk, lists.getIndex(list));
            CHUNKS.appendRecord(chunks.getAddress(), list, chunk);
        }
        UnsafeApi.putInt(getSlot(chunk, ORDER_COUNT.add(chunk, 1) - 1), orders.getIndex(order));
        return chunks.getIndex(chunk);
    }

    void removeOrder(int chunkIndex, long order) {
        long chunk = chunks.getRecord(chunkIndex);
        int slot = findSlot(chunk, order);
        if (slot < 0) {
            throw new IllegalStateException(
                    "chunkIndex=" + chunkIndex + " lacks orderId=" + OrderRecord.ORDER_ID.get(order));
        }
        for (int count = ORDER_COUNT.add(chunk, -1); slot < count; slot++) {
            UnsafeApi.putInt(getSlot(chunk, slot), UnsafeApi.getInt(getSlot(chunk, slot + 1)));
        }
        if (ORDER_COUNT.get(chunk) == 0) {
            freeChunk(chunk);
        }
    }

    /** For tests: returns whether the chunk has the order, belongs to the list of these keys, and is in ascending order there. */
    boolean isListed(long owner, int sideKey, int chunkIndex, long order) {
        long chunk = chunks.getRecord(chunkIndex);
        int slot = findSlot(chunk, order);
        if (slot < 0 || lists.getRecord(LIST_INDEX.get(chunk)) != findList(owner, sideKey)) {
            return false;
        }
        long previousChunk =
                slot > 0 ? chunk : chunks.findRecord(CHUNKS.previous().get(chunk));
        return previousChunk == NO_RECORD
                || OrderRecord.ORDER_ID.get(
                                getOrder(previousChunk, (slot > 0 ? slot : ORDER_COUNT.get(previousChunk)) - 1))
                        < OrderRecord.ORDER_ID.get(order);
    }

    /** Any index that a chunk has ever had is allowed, and so is {@link Table#NO_INDEX}. */
    void prefetchChunk(int chunkIndex) {
        Prefetcher.touchRecord(chunks.getRecord(chunkIndex));
    }

    /** Makes {@link #finishPrefetch} load a list and its last chunk. */
    void requestPrefetch(long owner, int sideKey) {
        if (prefetchCount < MAX_PREFETCH_COUNT) {
            prefetchHashes[prefetchCount] = computeHash(owner, sideKey);
            prefetchAddresses[prefetchCount] = listByKey.getHomeSlot(prefetchHashes[prefetchCount]);
            prefetchCount++;
        }
    }

    void finishPrefetch() {
        prefetcher.touchLines(prefetchAddresses, prefetchCount);
        for (int i = 0; i < prefetchCount; i++) {
            prefetchAddresses[i] = lists.getRecord(listByKey.guessValue(prefetchHashes[i]));
            Prefetcher.touchRecord(prefetchAddresses[i]);
        }
        for (int i = 0; i < prefetchCount; i++) {
            prefetchChunk(CHUNKS.tail().get(prefetchAddresses[i]));
        }
        prefetchCount = 0;
    }

    /** Returns the order's slot, or -1. */
    private int findSlot(long chunk, long order) {
        int orderIndex = orders.getIndex(order);
        int slot = ORDER_COUNT.get(chunk) - 1;
        while (slot >= 0 && UnsafeApi.getInt(getSlot(chunk, slot)) != orderIndex) {
            slot--;
        }
        return slot;
    }

    private long claimList(long owner, int sideKey) {
        long list = findList(owner, sideKey);
        if (list == NO_RECORD) {
            list = lists.allocateRecord();
            OWNER.set(list, owner);
            SIDE_KEY.set(list, sideKey);
            listByKey.addEntry(computeHash(owner, sideKey), lists.getIndex(list));
            if (sideKey != ROOT_KEY) {
                SIDES.appendRecord(lists.getAddress(), claimList(owner, ROOT_KEY), list);
            }
        }
        return list;
    }

    private void freeChunk(long chunk) {
        long list = lists.getRecord(LIST_INDEX.get(chunk));
        CHUNKS.removeRecord(chunks.getAddress(), list, chunk);
        chunks.freeRecord(chunk);
        if (CHUNKS.head().get(list) == NO_INDEX) {
            long root = findList(OWNER.get(list), ROOT_KEY);
            SIDES.removeRecord(lists.getAddress(), root, list);
            freeList(list);
            if (SIDES.head().get(root) == NO_INDEX) {
                freeList(root);
            }
        }
    }

    private void freeList(long list) {
        listByKey.removeEntry(computeHash(OWNER.get(list), SIDE_KEY.get(list)), lists.getIndex(list));
        lists.freeRecord(list);
    }

    private long getLastChunk(long list) {
        return chunks.findRecord(CHUNKS.tail().get(list));
    }

    private long getOrder(long chunk, int slot) {
        return orders.getRecord(UnsafeApi.getInt(getSlot(chunk, slot)));
    }

    private static long getSlot(long chunk, int slot) {
        return ORDER_INDEXES.getAddress(chunk) + (long) slot * Integer.BYTES;
    }

    private int computeHash(long owner, int sideKey) {
        return (int) HashIndex.mixKey(HashIndex.mixKey(hashSeed, owner), sideKey);
    }
}
