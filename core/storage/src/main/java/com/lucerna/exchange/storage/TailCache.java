package com.lucerna.exchange.storage;

import com.lucerna.exchange.consensus.EntryType;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The most recent entries, in a ring that is also the writer's queue. Positions only grow: a truncation forgets entries
 * but does not rewind, so a write that is in flight cannot be mistaken for the entries that replace it.
 */
final class TailCache {
    private static final int ALIGNMENT = Long.BYTES;
    /** In place of a record's descriptor: the next record is at the start of the ring. */
    private static final int WRAP = 0;

    private static final int BYTES_PER_SLOT = 64;

    private final UnsafeBuffer ring;
    private final int offsetMask;
    private final long[] positionsByIndex;
    private final AtomicLong publishedPosition = new AtomicLong();
    private final AtomicLong durablePosition = new AtomicLong();

    // The log's thread owns these. Entries after durableIndex are always cached.
    private long firstIndex;
    private long lastIndex;
    private long durableIndex;

    TailCache(int capacityBytes) {
        ring = new UnsafeBuffer(ByteBuffer.allocateDirect(capacityBytes));
        offsetMask = capacityBytes - 1;
        positionsByIndex = new long[Math.max(capacityBytes / BYTES_PER_SLOT, 1)];
    }

    /** Returns false if the entry would overwrite one that is not yet durable. */
    boolean tryAppend(long term, EntryType type, DirectBuffer payload, int offset, int length) {
        long tailPosition = publishedPosition.getPlain();
        int alignedBytes = getAlignedBytes(length);
        int contiguousBytes = ring.capacity() - getOffset(tailPosition);
        long position = alignedBytes > contiguousBytes ? tailPosition + contiguousBytes : tailPosition;
        long overwrittenPosition = position + alignedBytes - ring.capacity();
        long overwrittenIndex = lastIndex + 1 - positionsByIndex.length;
        if (overwrittenPosition > durablePosition.getAcquire() || overwrittenIndex > getDurableIndex()) {
            return false;
        }
        while (firstIndex <= durableIndex
                && (firstIndex <= overwrittenIndex || getPosition(firstIndex) < overwrittenPosition)) {
            firstIndex++;
        }
        if (position != tailPosition) {
            ring.putInt(getOffset(tailPosition), WRAP);
        }
        RecordFormat.putHeader(ring, getOffset(position), term, type, length);
        ring.putBytes(getOffset(position) + RecordFormat.HEADER_BYTES, payload, offset, length);
        positionsByIndex[getSlot(++lastIndex)] = position;
        publishedPosition.setRelease(position + alignedBytes);
        return true;
    }

    long getDurableIndex() {
        long limit = durablePosition.getAcquire();
        while (durableIndex < lastIndex && getPosition(durableIndex + 1) < limit) {
            durableIndex++;
        }
        return durableIndex;
    }

    void truncate(long newLastIndex) {
        lastIndex = newLastIndex;
        durableIndex = Math.min(durableIndex, newLastIndex);
        firstIndex = Math.min(firstIndex, newLastIndex + 1);
    }

    /** Forgets every entry and continues after the durable {@code index}. */
    void reset(long index) {
        firstIndex = index + 1;
        lastIndex = index;
        durableIndex = index;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    int getRecordOffset(long index) {
        return getOffset(getPosition(index));
    }

    // Any thread may call the methods below.

    DirectBuffer getBuffer() {
        return ring;
    }

    long getPublishedPosition() {
        return publishedPosition.getAcquire();
    }

    long getPendingBytes() {
        return publishedPosition.getAcquire() - durablePosition.getAcquire();
    }

    void setDurablePosition(long position) {
        durablePosition.setRelease(position);
    }

    /** Returns the position of the first record at or after {@code position}, which is below the published one. */
    long findRecord(long position) {
        return ring.getInt(getOffset(position)) == WRAP ? (position | offsetMask) + 1 : position;
    }

    int getOffset(long position) {
        return (int) position & offsetMask;
    }

    static int getAlignedBytes(int payloadLength) {
        return BitUtil.align(RecordFormat.HEADER_BYTES + payloadLength, ALIGNMENT);
    }

    private long getPosition(long index) {
        return positionsByIndex[getSlot(index)];
    }

    private int getSlot(long index) {
        return (int) index & (positionsByIndex.length - 1);
    }
}
