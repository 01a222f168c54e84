package com.lucerna.exchange.archive.log;

import com.lucerna.exchange.replication.state.LogEntry;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Log entries at consecutive positions, each after its int32 length, as operators export them. Not thread-safe. */
public final class EntryRun {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final IntArrayList offsets = new IntArrayList();
    private final LogEntry entry = new LogEntry();
    private int length;

    public void clear() {
        offsets.clear();
        length = 0;
    }

    public void addEntry(LogEntry added) {
        offsets.addInt(length);
        buffer.putInt(length, added.getLength(), ByteOrder.LITTLE_ENDIAN);
        buffer.putBytes(length + Integer.BYTES, added.getBuffer(), added.getOffset(), added.getLength());
        length += Integer.BYTES + added.getLength();
    }

    /**
     * Replaces the content with encoded entries.
     *
     * @throws IllegalArgumentException if one is malformed or their positions are not consecutive
     */
    public void setEntries(DirectBuffer source, int sourceOffset, int sourceLength) {
        clear();
        buffer.putBytes(0, source, sourceOffset, sourceLength);
        for (long firstPosition = 0; length < sourceLength; ) {
            int availableBytes = sourceLength - length - Integer.BYTES;
            int entryLength = availableBytes < 0 ? 0 : buffer.getInt(length, ByteOrder.LITTLE_ENDIAN);
            if (entryLength > availableBytes) {
                throw new IllegalArgumentException(
                        "entry length=" + entryLength + " exceeds availableBytes=" + availableBytes);
            }
            entry.wrap(buffer, length + Integer.BYTES, entryLength);
            firstPosition = isEmpty() ? entry.getPosition() : firstPosition;
            if (entry.getPosition() != firstPosition + getCount()) {
                throw new IllegalArgumentException(
                        "entry position=" + entry.getPosition() + " is not " + (firstPosition + getCount()));
            }
            offsets.addInt(length);
            length += Integer.BYTES + entryLength;
        }
    }

    /** Returns a flyweight that is valid until the next call of a method. */
    public LogEntry getEntry(int index) {
        int offset = offsets.getInt(index);
        return entry.wrap(buffer, offset + Integer.BYTES, buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
    }

    /** Like {@link #getEntry}, by input position; null if this run does not hold it. */
    public @Nullable LogEntry findEntry(long position) {
        long index = isEmpty() ? -1 : position - getFirstPosition();
        return index >= 0 && index < getCount() ? getEntry((int) index) : null;
    }

    public long getFirstPosition() {
        return getEntry(0).getPosition();
    }

    public int getCount() {
        return offsets.size();
    }

    public boolean isEmpty() {
        return offsets.isEmpty();
    }

    int getLength() {
        return length;
    }

    byte[] getArray() {
        return buffer.byteArray();
    }
}
