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
 * whenever they are freed.
 */
public final class IdempotencyTable {
    /** The order id of a rejected request. */
    private static final long NO_ORDER_ID = 0;

    public final Table table;

    private final HashIndex entryByKey;
    /** An int32 for each account id. */
    private final Region orderlessCounts;

    private final long global;
    private final long hashSeed;
    private int oldestIndex;
    private int newestIndex;
    private int totalOrderlessCount;

    IdempotencyTable(Store store, long global) {
        this.global = global;
        table = new Table(store, IdempotencyRecord.LAYOUT, EngineLimits.MAX_IDEMPOTENCY_ENTRIES);
        entryByKey = new HashIndex(store, "idempotency index", EngineLimits.MAX_IDEMPOTENCY_ENTRIES);
        orderlessCounts = store.createRegion("orderless entry counts", (EngineLimits.MAX_ID + 1L) * Integer.BYTES);
        hashSeed = store.getHashSeed();
    }

    /** Snapshots hold the result, so this function is part of the rules. A collision can affect only the sender's own orders. */
    public static long hashRequest(long message, int length) {
        long hash = length;
        for (int offset = 0; offset < length; offset++) {
            hash = mixTerm(hash, UnsafeApi.getByte(message + offset) & 0xFF);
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
        int hash = hashKey(accountId, requestHash, orderId);
        for (long slot = entryByKey.findFirstSlot(hash);
                slot != HashIndex.NO_SLOT;
                slot = entryByKey.findNextSlot(slot, hash)) {
            long entry = table.getRecord(HashIndex.getValue(slot));
            if (IdempotencyRecord.ORDER_ID.get(entry) == orderId
                    && IdempotencyRecord.ACCOUNT_ID.get(entry) == accountId
                    && (orderId != NO_ORDER_ID || IdempotencyRecord.REQUEST_HASH.get(entry) == requestHash)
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
                || UnsafeApi.getInt(getOrderlessCountAddress(accountId)) < EngineLimits.REDUCED_CLOSED_WEB_ORDER_LIMIT;
    }

    /** Returns the entry of the account's transfer whose client id has {@code idHash}, or no record. */
    public long findTransfer(int accountId, long idHash) {
        return findEntry(accountId, 0, idHash | Long.MIN_VALUE);
    }

    public void addTransfer(int accountId, long idHash, long requestHash, long transferNumber) {
        IdempotencyRecord.TRANSFER_NUMBER.set(
                addEntry(accountId, requestHash, idHash | Long.MIN_VALUE, ResultCode.OK), transferNumber);
    }

    public void addOrder(int accountId, long requestHash, long orderId) {
        addEntry(accountId, requestHash, orderId, ResultCode.OK);
    }

    /** The last three parameters are those of {@link KnownOrders#retainRejection}. */
    public void addRejection(
            int accountId, long requestHash, ResultCode code, int marketId, long clientOrderId, long termsHash) {
        long entry = addEntry(accountId, requestHash, NO_ORDER_ID, code);
        IdempotencyRecord.MARKET_ID.set(entry, marketId);
        ClientOrderIds.copyId(clientOrderId, IdempotencyRecord.CLIENT_ORDER_ID.getAddress(entry));
        IdempotencyRecord.TERMS_HASH.set(entry, termsHash);
    }

    private long addEntry(int accountId, long requestHash, long orderId, ResultCode code) {
        long entry = table.allocateRecord();
        IdempotencyRecord.ACCOUNT_ID.set(entry, accountId);
        IdempotencyRecord.REQUEST_HASH.set(entry, requestHash);
        IdempotencyRecord.ORDER_ID.set(entry, orderId);
        IdempotencyRecord.CODE.set(entry, code.value());
        IdempotencyRecord.EXPIRE_TIME_MS.set(
                entry, RuleClocks.getServiceMs(global) + KnownOrders.CLOSED_WEB_ORDER_RETENTION_MS);
        appendEntry(entry);
        return entry;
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
        addOrderlessCount(entry, 1);
    }

    public int getOldestIndex() {
        return oldestIndex;
    }

    /** Frees one slice of the expired entries. */
    public void freeExpiredEntries(int inputBytes) {
        for (int count = KnownOrders.computeSliceSize(inputBytes);
                count > 0 && oldestIndex != Table.NO_INDEX && isExpired(table.getRecord(oldestIndex));
                count--) {
            freeOldestEntry();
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
            freeOldestEntry();
        }
    }

    long getLiveBytes() {
        return table.getLiveBytes() + entryByKey.getLiveBytes();
    }

    private boolean isExpired(long entry) {
        return IdempotencyRecord.EXPIRE_TIME_MS.get(entry) <= RuleClocks.getServiceMs(global);
    }

    private void freeOldestEntry() {
        long entry = table.getRecord(oldestIndex);
        entryByKey.removeEntry(hashKey(entry), oldestIndex);
        addOrderlessCount(entry, -1);
        oldestIndex = IdempotencyRecord.NEXT.get(entry);
        table.freeRecord(entry);
    }

    private void addOrderlessCount(long entry, int change) {
        if (IdempotencyRecord.ORDER_ID.get(entry) <= NO_ORDER_ID) {
            long address = getOrderlessCountAddress(IdempotencyRecord.ACCOUNT_ID.get(entry));
            UnsafeApi.putInt(address, UnsafeApi.getInt(address) + change);
            totalOrderlessCount += change;
        }
    }

    private long getOrderlessCountAddress(int accountId) {
        // The region is never declared used, so that a high id populates no pages of other ids.
        return orderlessCounts.getAddress() + (long) accountId * Integer.BYTES;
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
