package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The result of each web order of the last 10 minutes. A web client has no sequence numbers, so a request is identified by the hash
 * of all its bytes, which include its client order id. A lookup reads only entries of one account, and ignores expired ones
 * whenever they are freed. The outcomes of transfers are found by their client ids, and can be permanent.
 */
public final class IdempotencyTable {
    /** The order id of a rejected request. */
    private static final long NO_ORDER_ID = 0;

    private static final long NO_EXPIRY = Long.MAX_VALUE;
    private static final int ANY_TEMPLATE_ID = 0;

    private static final int MAX_PERMANENT_ENTRIES = 1 << 25;
    private static final int MAX_PERMANENT_ENTRIES_PER_ACCOUNT = 100_000;

    public final Table table;

    private final HashIndex entryByKey;
    /** An int32 for each account id. */
    private final Region orderlessCounts;
    /** The same for the permanent entries, which {@link #orderlessCounts} omits. */
    private final Region permanentCounts;

    private final long global;
    private final long hashSeed;
    private int oldestIndex;
    private int newestIndex;
    /** Derived: this entry and all older ones are permanent. */
    private int permanentPrefixEndIndex;

    private int totalOrderlessCount;
    private int totalPermanentCount;

    IdempotencyTable(Store store, long global) {
        this.global = global;
        table = new Table(store, IdempotencyRecord.LAYOUT, EngineLimits.MAX_IDEMPOTENCY_ENTRIES);
        entryByKey = new HashIndex(store, "idempotency index", EngineLimits.MAX_IDEMPOTENCY_ENTRIES);
        orderlessCounts = store.createRegion("orderless entry counts", (EngineLimits.MAX_ID + 1L) * Integer.BYTES);
        permanentCounts = store.createRegion("permanent entry counts", (EngineLimits.MAX_ID + 1L) * Integer.BYTES);
        hashSeed = store.getHashSeed();
    }

    /** Snapshots hold the result, so this function is part of the rules. A collision can affect only the sender's own orders. */
    public static long hashRequest(long message, int length) {
        return mixBytes(length, message, length);
    }

    public static long mixBytes(long initialHash, long address, int length) {
        long hash = initialHash;
        for (int offset = 0; offset < length; offset++) {
            hash = mixTerm(hash, UnsafeApi.getByte(address + offset) & 0xFF);
        }
        return hash;
    }

    public static long mixTerm(long hash, long term) {
        long product = (hash ^ term) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> Integer.SIZE);
    }

    /** Returns the code with which the account's request with {@code requestHash} was rejected, or null. */
    public @Nullable ResultCode findRejection(int accountId, long requestHash) {
        long entry = findEntry(accountId, requestHash, NO_ORDER_ID);
        return entry == Table.NO_RECORD ? null : ResultCode.get((short) IdempotencyRecord.CODE.get(entry));
    }

    /** Returns whether the request with {@code requestHash} placed {@code orderId}, or {@code NULL_VAL} if that order has no entry. */
    public Flag compareRequest(int accountId, long requestHash, long orderId) {
        long entry = findEntry(accountId, requestHash, orderId);
        if (entry == Table.NO_RECORD) {
            return Flag.NULL_VAL;
        }
        return IdempotencyRecord.REQUEST_HASH.get(entry) == requestHash ? Flag.YES : Flag.NO;
    }

    private long findEntry(int accountId, long requestHash, long orderId) {
        return findEntry(accountId, requestHash, orderId, ANY_TEMPLATE_ID, Table.NO_RECORD);
    }

    private long findEntry(int accountId, long requestHash, long orderId, int templateId, long excludedEntry) {
        int hash = hashKey(accountId, requestHash, orderId);
        for (long slot = entryByKey.findFirstSlot(hash);
                slot != HashIndex.NO_SLOT;
                slot = entryByKey.findNextSlot(slot, hash)) {
            long entry = table.getRecord(HashIndex.getValue(slot));
            if (IdempotencyRecord.ORDER_ID.get(entry) == orderId
                    && IdempotencyRecord.ACCOUNT_ID.get(entry) == accountId
                    && (orderId != NO_ORDER_ID || IdempotencyRecord.REQUEST_HASH.get(entry) == requestHash)
                    && (templateId == ANY_TEMPLATE_ID
                            || IdempotencyRecord.TEMPLATE_ID.get(entry) == ANY_TEMPLATE_ID
                            || IdempotencyRecord.TEMPLATE_ID.get(entry) == templateId)
                    && entry != excludedEntry
                    && !isExpired(entry)) {
                return entry;
            }
        }
        return Table.NO_RECORD;
    }

    /** No entry is freed early to make room, so a request must be refused while this holds. */
    public boolean isFull() {
        return table.getRecordCount() >= EngineLimits.MAX_IDEMPOTENCY_ENTRIES;
    }

    /** Rejections and transfers are orderless. The limits of known orders bound an account's other entries. */
    public boolean hasRoomForOrderlessEntry(int accountId, boolean hasMemoryPressure) {
        return (!hasMemoryPressure && totalOrderlessCount < EngineLimits.LIMIT_REDUCTION_WEB_ORDER_COUNT)
                || getCount(orderlessCounts, accountId) < EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT;
    }

    /** Permanent entries are never freed, so the result never returns to false. */
    public boolean isAtPermanentLimit(int accountId) {
        return totalPermanentCount >= MAX_PERMANENT_ENTRIES
                || getCount(permanentCounts, accountId)
                        >= (totalPermanentCount >= MAX_PERMANENT_ENTRIES / 2
                                ? EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT
                                : MAX_PERMANENT_ENTRIES_PER_ACCOUNT);
    }

    public boolean hasRoomForTransfer(int accountId, boolean isPermanent, boolean hasMemoryPressure) {
        if (isFull()) {
            return false;
        }
        return isPermanent
                ? !isAtPermanentLimit(accountId)
                        && (!hasMemoryPressure
                                || getCount(permanentCounts, accountId) < EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT)
                : hasRoomForOrderlessEntry(accountId, hasMemoryPressure);
    }

    /** Identifies a command that moves cash. {@code templateId} is the namespace of the id, or 0 before rules version 6. */
    public record TransferKey(int accountId, int templateId, long idHash) {}

    /** Returns the entry of {@code key}, or no record. */
    public long findTransfer(TransferKey key) {
        return findEntry(key.accountId, 0, key.idHash | Long.MIN_VALUE, key.templateId, Table.NO_RECORD);
    }

    public void addTransfer(TransferKey key, long requestHash, ResultCode code, long value, boolean isPermanent) {
        long entry = createEntry(key.accountId, requestHash, key.idHash | Long.MIN_VALUE, code);
        IdempotencyRecord.TEMPLATE_ID.set(entry, key.templateId);
        IdempotencyRecord.TRANSFER_NUMBER.set(entry, value);
        if (isPermanent) {
            IdempotencyRecord.EXPIRE_TIME_MS.set(entry, NO_EXPIRY);
        }
        appendEntry(entry);
    }

    /**
     * Prepares a return to rules version 5, which has one namespace, no rejected transfers and no permanent entries. A rejection
     * and an id of several namespaces become entries that match no request, so their repeats get {@code ALREADY_EXISTS}.
     */
    void downgradeTransfers() {
        int index = oldestIndex;
        for (int count = table.getRecordCount(); count > 0; count--) {
            long entry = table.getRecord(index);
            index = IdempotencyRecord.NEXT.get(entry);
            long orderId = IdempotencyRecord.ORDER_ID.get(entry);
            if (orderId >= NO_ORDER_ID) {
                continue;
            }
            table.prepareWrite(entry);
            if (IdempotencyRecord.CODE.get(entry) != ResultCode.OK.value()
                    || findEntry(IdempotencyRecord.ACCOUNT_ID.get(entry), 0, orderId, ANY_TEMPLATE_ID, entry)
                            != Table.NO_RECORD) {
                IdempotencyRecord.CODE.set(entry, ResultCode.OK.value());
                IdempotencyRecord.REQUEST_HASH.set(entry, 0);
                IdempotencyRecord.TRANSFER_NUMBER.set(entry, 0);
            }
            IdempotencyRecord.TEMPLATE_ID.set(entry, ANY_TEMPLATE_ID);
            if (isPermanent(entry)) {
                addCount(entry, -1);
                IdempotencyRecord.EXPIRE_TIME_MS.set(entry, computeExpireTimeMs());
                addCount(entry, 1);
            }
        }
        permanentPrefixEndIndex = Table.NO_INDEX;
    }

    public void addOrder(int accountId, long requestHash, long orderId) {
        appendEntry(createEntry(accountId, requestHash, orderId, ResultCode.OK));
    }

    /** The last three parameters are those of {@link KnownOrders#retainRejection}. */
    public void addRejection(
            int accountId, long requestHash, ResultCode code, int marketId, long clientOrderId, long termsHash) {
        long entry = createEntry(accountId, requestHash, NO_ORDER_ID, code);
        IdempotencyRecord.MARKET_ID.set(entry, marketId);
        ClientOrderIds.copyId(clientOrderId, IdempotencyRecord.CLIENT_ORDER_ID.getAddress(entry));
        IdempotencyRecord.TERMS_HASH.set(entry, termsHash);
        appendEntry(entry);
    }

    private long createEntry(int accountId, long requestHash, long orderId, ResultCode code) {
        long entry = table.allocateRecord();
        IdempotencyRecord.ACCOUNT_ID.set(entry, accountId);
        IdempotencyRecord.REQUEST_HASH.set(entry, requestHash);
        IdempotencyRecord.ORDER_ID.set(entry, orderId);
        IdempotencyRecord.CODE.set(entry, code.value());
        IdempotencyRecord.EXPIRE_TIME_MS.set(entry, computeExpireTimeMs());
        return entry;
    }

    private long computeExpireTimeMs() {
        return RuleClocks.getServiceMs(global) + KnownOrders.CLOSED_WEB_ORDER_RETENTION_MS;
    }

    /** Indexes the record that was allocated last. */
    public void appendEntry(long entry) {
        int index = table.getIndex(entry);
        if (oldestIndex == Table.NO_INDEX) {
            oldestIndex = index;
        } else {
            IdempotencyRecord.NEXT.set(table.getRecord(newestIndex), index);
        }
        newestIndex = index;
        entryByKey.addEntry(hashKey(entry), index);
        addCount(entry, 1);
    }

    public int getOldestIndex() {
        return oldestIndex;
    }

    /** Frees one slice of the expired entries. */
    public void freeExpiredEntries(int inputBytes) {
        for (int count = KnownOrders.computeSliceSize(inputBytes); count > 0; count--) {
            int index = findOldestTemporaryIndex();
            if (index == Table.NO_INDEX || !isExpired(table.getRecord(index))) {
                return;
            }
            freeEntry(index);
        }
    }

    /** Passing a permanent entry takes nothing from a slice, so a restored table frees the same entries. */
    private int findOldestTemporaryIndex() {
        while (true) {
            int index = permanentPrefixEndIndex == Table.NO_INDEX
                    ? oldestIndex
                    : IdempotencyRecord.NEXT.get(table.getRecord(permanentPrefixEndIndex));
            if (index == Table.NO_INDEX || !isPermanent(table.getRecord(index))) {
                return index;
            }
            permanentPrefixEndIndex = index;
        }
    }

    /** Prepares a return to rules version 4: empties the table, and restarts each rejection's retention in {@code knownOrders}. */
    void moveRejections(KnownOrders knownOrders) {
        while (oldestIndex != Table.NO_INDEX) {
            long entry = table.getRecord(oldestIndex);
            if (IdempotencyRecord.ORDER_ID.get(entry) == NO_ORDER_ID && !isExpired(entry) && !knownOrders.isFull()) {
                knownOrders.retainRejection(
                        IdempotencyRecord.ACCOUNT_ID.get(entry),
                        IdempotencyRecord.MARKET_ID.get(entry),
                        IdempotencyRecord.CLIENT_ORDER_ID.getAddress(entry),
                        IdempotencyRecord.TERMS_HASH.get(entry),
                        ResultCode.get((short) IdempotencyRecord.CODE.get(entry)));
            }
            freeEntry(oldestIndex);
        }
    }

    long getLiveBytes() {
        return table.getLiveBytes() + entryByKey.getLiveBytes();
    }

    private boolean isExpired(long entry) {
        return IdempotencyRecord.EXPIRE_TIME_MS.get(entry) <= RuleClocks.getServiceMs(global);
    }

    private static boolean isPermanent(long entry) {
        return IdempotencyRecord.EXPIRE_TIME_MS.get(entry) == NO_EXPIRY;
    }

    /** {@code index} must be that of the entry after the permanent prefix. */
    private void freeEntry(int index) {
        long entry = table.getRecord(index);
        entryByKey.removeEntry(hashKey(entry), index);
        addCount(entry, -1);
        if (permanentPrefixEndIndex == Table.NO_INDEX) {
            oldestIndex = IdempotencyRecord.NEXT.get(entry);
        } else {
            long previous = table.getRecord(permanentPrefixEndIndex);
            table.prepareWrite(previous);
            IdempotencyRecord.NEXT.set(previous, IdempotencyRecord.NEXT.get(entry));
        }
        if (index == newestIndex) {
            newestIndex = permanentPrefixEndIndex;
        }
        table.freeRecord(entry);
    }

    private void addCount(long entry, int change) {
        int accountId = IdempotencyRecord.ACCOUNT_ID.get(entry);
        if (isPermanent(entry)) {
            UnsafeApi.putInt(
                    getCountAddress(permanentCounts, accountId), getCount(permanentCounts, accountId) + change);
            totalPermanentCount += change;
        } else if (IdempotencyRecord.ORDER_ID.get(entry) <= NO_ORDER_ID) {
            UnsafeApi.putInt(
                    getCountAddress(orderlessCounts, accountId), getCount(orderlessCounts, accountId) + change);
            totalOrderlessCount += change;
        }
    }

    private static int getCount(Region counts, int accountId) {
        return UnsafeApi.getInt(getCountAddress(counts, accountId));
    }

    private static long getCountAddress(Region counts, int accountId) {
        // The region is never declared used, so that a high id populates no pages of other ids.
        return counts.getAddress() + (long) accountId * Integer.BYTES;
    }

    private int hashKey(long entry) {
        return hashKey(
                IdempotencyRecord.ACCOUNT_ID.get(entry),
                IdempotencyRecord.REQUEST_HASH.get(entry),
                IdempotencyRecord.ORDER_ID.get(entry));
    }

    /** The key of a placement is its order id, and that of a rejection its request hash. */
    private int hashKey(int accountId, long requestHash, long orderId) {
        return (int)
                HashIndex.mixKey(HashIndex.mixKey(hashSeed, accountId), orderId == NO_ORDER_ID ? requestHash : orderId);
    }
}
