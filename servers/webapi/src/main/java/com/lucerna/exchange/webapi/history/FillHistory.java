package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** The most recent fills of all accounts: a ring of encoded events, each linked to its account's previous one. */
public final class FillHistory {
    static final int EVENT_BYTES = Messages.HEADER_BYTES + FillEventDecoder.BLOCK_LENGTH;
    private static final int RECORD_BYTES = Long.BYTES + EVENT_BYTES;
    private static final long NO_FILL = -1;

    private record Waiter(long position, CompletableFuture<Boolean> future) {}

    private final Long2LongHashMap lastFillByAccount = new Long2LongHashMap(NO_FILL);
    private final List<Waiter> waiters = new ArrayList<>();
    private final FillEventDecoder decoder = new FillEventDecoder();
    private final UnsafeBuffer records;
    private final int capacity;
    private long fillCount;
    private long firstFillIndex;
    private long completePosition;

    public FillHistory(int capacity) {
        this.capacity = capacity;
        this.records = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity * RECORD_BYTES));
    }

    /** Stores a {@code FillEvent}, unless a resumed feed has delivered it before, and returns whether it did. */
    public boolean addFill(DirectBuffer buffer, int offset) {
        int accountId = Messages.wrapDecoder(decoder, buffer, offset).accountId();
        long sequence = decoder.sequence();
        long previousIndex = lastFillByAccount.get(accountId);
        if (isStored(previousIndex) && wrapFill(previousIndex).sequence() >= sequence) {
            return false;
        }
        records.putLong(getOffset(fillCount), previousIndex);
        records.putBytes(getOffset(fillCount) + Long.BYTES, buffer, offset, EVENT_BYTES);
        lastFillByAccount.put(accountId, fillCount++);
        firstFillIndex = Math.max(firstFillIndex, fillCount - capacity);
        return true;
    }

    /** Forgets every fill. After a gap in the feed, this keeps the history free of holes. */
    public void clear() {
        firstFillIndex = fillCount;
    }

    /** Records that every fill up to the input {@code position} has arrived. */
    public void advanceTo(long position) {
        completePosition = position;
        if (!waiters.isEmpty()) {
            List<Waiter> due = waiters.stream()
                    .filter(waiter -> waiter.position() <= position)
                    .toList();
            waiters.removeIf(waiter -> waiter.position() <= position);
            due.forEach(waiter -> waiter.future().complete(true));
        }
    }

    public CompletableFuture<Boolean> waitForPosition(long position) {
        if (position <= completePosition) {
            return CompletableFuture.completedFuture(true);
        }
        waiters.removeIf(waiter -> waiter.future().isDone());
        waiters.add(new Waiter(position, new CompletableFuture<>()));
        return waiters.getLast().future();
    }

    /** Returns an account's matching fills, oldest first: the last {@code limit}, or the first if {@code isFromStart}. */
    public List<Fill> listFills(int accountId, Predicate<FillEventDecoder> filter, int limit, boolean isFromStart) {
        var indexes = new LongArrayList();
        for (long index = lastFillByAccount.get(accountId);
                isStored(index) && (isFromStart || indexes.size() < limit);
                index = records.getLong(getOffset(index))) {
            if (filter.test(wrapFill(index))) {
                indexes.addLong(index);
            }
        }
        return indexes.reversed().stream()
                .limit(limit)
                .map(index -> Fill.decode(wrapFill(index)))
                .toList();
    }

    public long getCompletePosition() {
        return completePosition;
    }

    int getSize() {
        return (int) (fillCount - firstFillIndex);
    }

    /** Copies the encoded event of the stored fill with this index, 0 being the oldest. */
    void copyEvent(int index, byte[] destination) {
        records.getBytes(getOffset(firstFillIndex + index) + Long.BYTES, destination);
    }

    private boolean isStored(long fillIndex) {
        return fillIndex >= firstFillIndex;
    }

    private FillEventDecoder wrapFill(long fillIndex) {
        return Messages.wrapDecoder(decoder, records, getOffset(fillIndex) + Long.BYTES);
    }

    private int getOffset(long fillIndex) {
        return (int) (fillIndex % capacity) * RECORD_BYTES;
    }
}
