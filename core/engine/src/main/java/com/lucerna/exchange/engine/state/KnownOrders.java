package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.SequentialIdIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** The records of all known orders, their indexes by id and by client order id, and the FIFOs of closed orders. */
public final class KnownOrders {
    private static final int MAX_RECORD_COUNT = EngineLimits.MAX_KNOWN_ORDERS + 2;
    private static final long CLOSED_ORDER_RETENTION_MS = 10_000;
    static final long CLOSED_WEB_ORDER_RETENTION_MS = 600_000;
    private static final int BASE_FORGOTTEN_ORDERS_PER_BATCH = 1_024;

    /** Less than the length of a placement, so that batches of any size forget orders faster than they add them. */
    private static final int INPUT_BYTES_PER_FORGOTTEN_ORDER = 16;

    private static final int PREFETCH_GROUP_SIZE = 64;

    /** Closed orders that are linked by {@link OrderRecord#ACCOUNT_NEXT}. */
    public record ClosedList(int oldestIndex, int orderCount) {}

    private enum WebCount {
        ORDERS(0),
        REJECTIONS(1),
        ORDERS_UNDER_PRESSURE(2);

        final int index;

        WebCount(int index) {
            this.index = index;
        }
    }

    public final Table table;
    public final Table extensions;
    public final SequentialIdIndex orderById;

    private final HashIndex orderByClientId;
    private final long global;
    final MarginSettings marginSettings;
    private final BooleanSupplier limitsKnownOrders;
    private final long hashSeed;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] clientIdSlots = new long[PREFETCH_GROUP_SIZE];

    private final ClosedOrderQueue closedOrders;

    /** The closed orders of the web API, whose clients have no sequence numbers and may retry much later. */
    private final ClosedOrderQueue closedWebOrders;
    /** For each account id, the int32 counts of each {@link WebCount} in {@link #closedWebOrders}. */
    private final Region webOrderCounts;

    private int rejectionCount;

    KnownOrders(Store store, long global, MarginSettings marginSettings, BooleanSupplier limitsKnownOrders) {
        this.marginSettings = marginSettings;
        this.global = global;
        this.limitsKnownOrders = limitsKnownOrders;
        table = new Table(store, OrderRecord.LAYOUT, MAX_RECORD_COUNT);
        extensions = new Table(store, OrderExtensionRecord.LAYOUT, MAX_RECORD_COUNT);
        orderById =
                new SequentialIdIndex(store, table, OrderRecord.ORDER_ID, OrderRecord.ID_CHAIN_NEXT, MAX_RECORD_COUNT);
        orderByClientId = new HashIndex(store, "client order id index", MAX_RECORD_COUNT);
        hashSeed = store.getHashSeed();
        closedOrders = new ClosedOrderQueue(store, table, MAX_RECORD_COUNT, CLOSED_ORDER_RETENTION_MS);
        closedWebOrders = new ClosedOrderQueue(store, table, MAX_RECORD_COUNT, CLOSED_WEB_ORDER_RETENTION_MS);
        webOrderCounts =
                store.createRegion("closed web order counts", getCountOffset(EngineLimits.MAX_ID + 1, WebCount.ORDERS));
    }

    /** Returns the account's order with the padded client order id at the address {@code id}, or no record. */
    public long findByClientId(int accountId, long id) {
        int hash = hashClientId(accountId, id);
        long slot = orderByClientId.findFirstSlot(hash);
        for (; slot != HashIndex.NO_SLOT; slot = orderByClientId.findNextSlot(slot, hash)) {
            long order = table.getRecord(HashIndex.getValue(slot));
            if (!OrderRecord.isRejection(order) && hasClientId(order, accountId, id)) {
                return order;
            }
        }
        return NO_RECORD;
    }

    /** Returns the code with which a web order with this client order id and these terms was rejected, or null. */
    public @Nullable ResultCode findRejection(int accountId, long id, long termsHash) {
        int hash = ClientOrderIds.computeHash(HashIndex.mixKey(hashSeed, termsHash), accountId, id);
        long slot = orderByClientId.findFirstSlot(hash);
        for (; slot != HashIndex.NO_SLOT; slot = orderByClientId.findNextSlot(slot, hash)) {
            long order = table.getRecord(HashIndex.getValue(slot));
            if (OrderRecord.isRejection(order)
                    && OrderExtensionRecord.TERMS_HASH.get(getExtension(order)) == termsHash
                    && hasClientId(order, accountId, id)) {
                return ResultCode.get((short) OrderRecord.CLOSE_CAUSE.get(order));
            }
        }
        return null;
    }

    /** Only rules version 4 adds rejections. */
    public boolean hasRejections() {
        return rejectionCount > 0;
    }

    /** Returns whether one more rejection of the account can be kept. */
    public boolean hasRoomForRejection(int accountId, boolean hasMemoryPressure) {
        boolean isReduced = hasMemoryPressure || rejectionCount >= EngineLimits.LIMIT_REDUCTION_WEB_ORDER_COUNT;
        return !isFull()
                && !(isReduced
                        && getWebCount(accountId, WebCount.REJECTIONS) >= EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT);
    }

    /** Keeps the rejection of a web order for as long as a closed one. */
    public void retainRejection(int accountId, int marketId, long id, long termsHash, ResultCode code) {
        long order = table.allocateRecord();
        OrderRecord.ATTRIBUTES.set(order, OrderRecord.HAS_CLIENT_ORDER_ID | OrderRecord.FROM_WEB_API);
        OrderRecord.MARKET_ID.set(order, marketId);
        OrderRecord.ACCOUNT_ID.set(order, accountId);
        ClientOrderIds.copyId(id, OrderRecord.CLIENT_ORDER_ID.getAddress(order));
        OrderExtensionRecord.TERMS_HASH.set(claimExtension(order), termsHash);
        OrderRecord.CLOSE_CAUSE.set(order, code.value());
        indexOrder(order);
        retainClosedOrder(order);
    }

    /** Returns the account whose client order ids and queries include the order. */
    public int getHolderId(long order) {
        return marginSettings.getHolderId(OrderRecord.ACCOUNT_ID.get(order));
    }

    private boolean hasClientId(long order, int accountId, long id) {
        return getHolderId(order) == accountId
                && ClientOrderIds.areEqual(id, OrderRecord.CLIENT_ORDER_ID.getAddress(order));
    }

    /** Returns the address where the search for a client order id starts, for prefetching. */
    public long getClientIdSlot(int accountId, long id) {
        return orderByClientId.getHomeSlot(hashClientId(accountId, id));
    }

    /** Returns the same for a {@link #hashClientId hash}. */
    public long getClientIdSlot(int hash) {
        return orderByClientId.getHomeSlot(hash);
    }

    /** Returns the table index of the order that a search for the {@link #hashClientId hash} probably finds, or 0. */
    public int guessOrderIndex(int hash) {
        return orderByClientId.guessValue(hash);
    }

    public int hashClientId(int accountId, long id) {
        return ClientOrderIds.computeHash(hashSeed, accountId, id);
    }

    /** Returns the order's extension to read, which is the all-zero record if it has none. */
    public long getExtension(long order) {
        return extensions.getRecord(OrderRecord.EXTENSION.get(order));
    }

    /** Returns the order's extension, and creates it if needed. A new one is writable. */
    public long claimExtension(long order) {
        if (OrderRecord.EXTENSION.get(order) == NO_INDEX) {
            long extension = extensions.allocateRecord();
            OrderExtensionRecord.ORDER_ID.set(extension, OrderRecord.ORDER_ID.get(order));
            OrderRecord.EXTENSION.set(order, extensions.getIndex(extension));
        }
        return getExtension(order);
    }

    public void indexOrder(long order) {
        if (!OrderRecord.isRejection(order)) {
            orderById.addRecord(order);
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            orderByClientId.addEntry(computeClientIdHash(order), table.getIndex(order));
        }
    }

    /** Retains a writable order that closes now if it has a client order id, and otherwise frees it. */
    public void releaseClosedOrder(long order, boolean isIndexed) {
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
            if (!isIndexed) {
                indexOrder(order);
            }
            retainClosedOrder(order);
            return;
        }
        if (isIndexed) {
            removeOrder(order);
        } else {
            freeOrder(order);
        }
    }

    /** Frees an order that is in the id index alone. */
    private void removeOrder(long order) {
        orderById.removeRecord(order);
        freeOrder(order);
    }

    /** Starts the retention of an indexed, writable order that closes now. */
    private void retainClosedOrder(long order) {
        OrderRecord.CLOSE_TIME_MS.set(order, RuleClocks.getServiceMs(global));
        appendClosedOrder(order);
        if (closedOrders.getOrderCount() > EngineLimits.MAX_CLOSED_ORDERS && !limitsKnownOrders.getAsBoolean()) {
            forgetOldestOrder(closedOrders);
        }
    }

    /** Appends an indexed, closed order to its FIFO. */
    public void appendClosedOrder(long order) {
        if (OrderRecord.hasAttribute(order, OrderRecord.FROM_WEB_API)) {
            closedWebOrders.appendOrder(order);
            addWebOrderCount(order, 1);
        } else {
            closedOrders.appendOrder(order);
        }
    }

    /** Returns whether a new order must be rejected, since no closed order is forgotten early to make room for it. */
    public boolean isFull() {
        return table.getRecordCount() >= EngineLimits.MAX_KNOWN_ORDERS && limitsKnownOrders.getAsBoolean();
    }

    /** Returns whether the account has so many closed orders of the web API that a new one must be rejected. */
    public boolean isFullOfWebOrders(int accountId, int maxOpenOrders) {
        int orderCount = getWebCount(accountId, WebCount.ORDERS);
        return orderCount >= (long) maxOpenOrders * EngineLimits.CLOSED_WEB_ORDERS_PER_OPEN_ORDER
                || (orderCount >= EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT
                        && closedWebOrders.getOrderCount() - rejectionCount
                                >= EngineLimits.LIMIT_REDUCTION_WEB_ORDER_COUNT);
    }

    /** Returns how many of the account's closed web orders were placed under memory pressure. */
    public int getPressureOrderCount(int accountId) {
        return getWebCount(accountId, WebCount.ORDERS_UNDER_PRESSURE);
    }

    private int getWebCount(int accountId, WebCount kind) {
        return UnsafeApi.getInt(webOrderCounts.getAddress() + getCountOffset(accountId, kind));
    }

    private static long getCountOffset(int accountId, WebCount kind) {
        return (3L * accountId + kind.index) * Integer.BYTES;
    }

    /** Returns the FIFOs in the order of a snapshot. */
    public List<ClosedList> describeClosedLists() {
        return List.of(closedOrders.describeList(), closedWebOrders.describeList());
    }

    /** Forgets one slice of each FIFO's orders whose retention has ended. */
    public void forgetClosedOrders(int inputBytes) {
        int maxCount = computeSliceSize(limitsKnownOrders.getAsBoolean() ? inputBytes : 0);
        forgetDueOrders(closedOrders, maxCount);
        forgetDueOrders(closedWebOrders, maxCount);
    }

    static int computeSliceSize(int inputBytes) {
        return BASE_FORGOTTEN_ORDERS_PER_BATCH + inputBytes / INPUT_BYTES_PER_FORGOTTEN_ORDER;
    }

    private void forgetDueOrders(ClosedOrderQueue queue, int maxCount) {
        long closeTimeMs = RuleClocks.getServiceMs(global) - queue.retentionMs;
        for (int i = 0; i < maxCount && queue.getOrderCount() > 0; i++) {
            if (OrderRecord.CLOSE_TIME_MS.get(queue.getOrder(0)) > closeTimeMs) {
                return;
            }
            forgetOldestOrder(queue);
        }
    }

    /** Prepares a return to rules version 3, which keeps no rejections. */
    void forgetRejections() {
        // A frozen state follows the links that this changes.
        for (int distance = 0; distance < closedWebOrders.getOrderCount(); distance++) {
            table.prepareWrite(closedWebOrders.getOrder(distance));
        }
        for (int count = closedWebOrders.getOrderCount(); count > 0; count--) {
            long order = closedWebOrders.removeOldestOrder();
            if (OrderRecord.isRejection(order)) {
                forgetOrder(order);
            } else {
                closedWebOrders.appendOrder(order);
            }
        }
    }

    /** Prepares a return to rules version 3, which has no memory pressure. */
    void clearPressureAttributes() {
        for (int index = 1; index < table.getIndexLimit(); index++) {
            long order = table.getRecord(index);
            if (OrderRecord.hasAttribute(order, OrderRecord.UNDER_PRESSURE)) {
                addWebCount(order, WebCount.ORDERS_UNDER_PRESSURE, OrderRecord.isOpen(order) ? 0 : -1);
                table.prepareWrite(order);
                OrderRecord.ATTRIBUTES.set(order, OrderRecord.ATTRIBUTES.get(order) & ~OrderRecord.UNDER_PRESSURE);
            }
        }
    }

    /** Prepares a return to rules version 3, which defers no trigger. */
    void clearDeferralDeadlines() {
        for (int index = 1; index < extensions.getIndexLimit(); index++) {
            setDeferralDeadline(extensions.getRecord(index), 0);
        }
    }

    public void setDeferralDeadline(long extension, long deadlineMs) {
        if (OrderExtensionRecord.DEFERRAL_DEADLINE_MS.get(extension) != deadlineMs) {
            extensions.prepareWrite(extension);
            OrderExtensionRecord.DEFERRAL_DEADLINE_MS.set(extension, deadlineMs);
        }
    }

    /** Prepares a return to rules version 2: clears the later fields, and converts close times to log time. */
    void clearLaterFields() {
        for (int index = 1; index < table.getIndexLimit(); index++) {
            long order = table.getRecord(index);
            if (OrderRecord.UPDATE_AGE.get(order) != 0 || OrderRecord.hasAttribute(order, OrderRecord.FROM_WEB_API)) {
                table.prepareWrite(order);
                OrderRecord.UPDATE_AGE.set(order, 0);
                OrderRecord.ATTRIBUTES.set(order, OrderRecord.ATTRIBUTES.get(order) & ~OrderRecord.FROM_WEB_API);
            }
        }
        for (int index = 1; index < extensions.getIndexLimit(); index++) {
            long extension = extensions.getRecord(index);
            if (OrderExtensionRecord.REQUESTED_LOTS.get(extension) != 0
                    || OrderExtensionRecord.UPDATE_TIME_MS.get(extension) != 0) {
                extensions.prepareWrite(extension);
                OrderExtensionRecord.REQUESTED_LOTS.set(extension, 0);
                OrderExtensionRecord.UPDATE_TIME_MS.set(extension, 0);
            }
        }
        while (closedWebOrders.getOrderCount() > 0) {
            long order = closedWebOrders.removeOldestOrder();
            addWebOrderCount(order, -1);
            closedOrders.appendOrder(order);
        }
        for (int distance = 0; distance < closedOrders.getOrderCount(); distance++) {
            long order = closedOrders.getOrder(distance);
            table.prepareWrite(order);
            OrderRecord.CLOSE_CAUSE.set(order, 0);
            OrderRecord.CLOSE_TIME_MS.add(order, GlobalRecord.OUTAGE_MS.get(global));
        }
    }

    /** Frees an order that is in no index. */
    private void freeOrder(long order) {
        if (OrderRecord.EXTENSION.get(order) != NO_INDEX) {
            extensions.freeRecord(getExtension(order));
        }
        table.freeRecord(order);
    }

    long getLiveBytes() {
        return table.getLiveBytes()
                + extensions.getLiveBytes()
                + orderById.getLiveBytes()
                + orderByClientId.getLiveBytes();
    }

    private void forgetOldestOrder(ClosedOrderQueue queue) {
        if (queue.prefetchedCount == 0) {
            prefetchOldestOrders(queue);
        }
        forgetOrder(queue.removeOldestOrder());
    }

    private void forgetOrder(long order) {
        if (OrderRecord.hasAttribute(order, OrderRecord.FROM_WEB_API)) {
            addWebOrderCount(order, -1);
        }
        orderByClientId.removeEntry(computeClientIdHash(order), table.getIndex(order));
        if (OrderRecord.isRejection(order)) {
            freeOrder(order);
        } else {
            removeOrder(order);
        }
    }

    private void prefetchOldestOrders(ClosedOrderQueue queue) {
        queue.prefetchedCount = Math.min(queue.getOrderCount(), PREFETCH_GROUP_SIZE);
        for (int i = 0; i < queue.prefetchedCount; i++) {
            OrderRecord.prefetchBothLines(queue.getOrder(i));
        }
        for (int i = 0; i < queue.prefetchedCount; i++) {
            orderById.prefetchBucket(OrderRecord.ORDER_ID.get(queue.getOrder(i)));
            clientIdSlots[i] = orderByClientId.getHomeSlot(computeClientIdHash(queue.getOrder(i)));
        }
        prefetcher.touchLines(clientIdSlots, queue.prefetchedCount);
    }

    private void addWebOrderCount(long order, int change) {
        boolean isRejection = OrderRecord.isRejection(order);
        rejectionCount += isRejection ? change : 0;
        addWebCount(order, isRejection ? WebCount.REJECTIONS : WebCount.ORDERS, change);
        if (OrderRecord.hasAttribute(order, OrderRecord.UNDER_PRESSURE)) {
            addWebCount(order, WebCount.ORDERS_UNDER_PRESSURE, change);
        }
    }

    private void addWebCount(long order, WebCount kind, int change) {
        long offset = getCountOffset(getHolderId(order), kind);

        long address = webOrderCounts.getAddress() + offset;
        UnsafeApi.putInt(address, UnsafeApi.getInt(address) + change);
    }

    /** A rejection's hash covers its terms, so that many rejections of one id form no long probe sequence. */
    private int computeClientIdHash(long order) {
        return ClientOrderIds.computeHash(
                OrderRecord.isRejection(order)
                        ? HashIndex.mixKey(hashSeed, OrderExtensionRecord.TERMS_HASH.get(getExtension(order)))
                        : hashSeed,
                getHolderId(order),
                OrderRecord.CLIENT_ORDER_ID.getAddress(order));
    }

    /** For a return to rules version 4, which has no risk controls. */
    void clearKeyIds() {
        for (int index = 1; index < extensions.getIndexLimit(); index++) {
            long extension = extensions.getRecord(index);
            extensions.prepareWrite(extension);
            OrderExtensionRecord.KEY_ID.set(extension, 0);
        }
    }
}
