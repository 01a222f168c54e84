package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;

/** This operator's output hash, input position and log time after each of the most recent log indexes. */
public final class HashHistory {
    private static final int POSITION_OFFSET = OutputChain.HASH_BYTES;
    private static final int TIME_OFFSET = POSITION_OFFSET + Long.BYTES;
    private static final int RECORD_BYTES = TIME_OFFSET + Long.BYTES;

    private final byte[] bytes;
    private final UnsafeBuffer records;
    private final int capacity;
    private long firstIndex;
    private long lastIndex = -1;

    HashHistory(int capacity) {
        this.capacity = capacity;
        bytes = new byte[Math.multiplyExact(capacity, RECORD_BYTES)];
        records = new UnsafeBuffer(bytes);
    }

    void clear() {
        firstIndex = 0;
        lastIndex = -1;
    }

    /** Records {@code index}, which follows the last one unless the history is empty. */
    void appendHash(long index, long position, long timeMs, byte[] hash) {
        firstIndex = lastIndex < 0 ? index : Math.max(firstIndex, index - capacity + 1);
        lastIndex = index;
        int offset = getHashOffset(index);
        records.putBytes(offset, hash);
        records.putLong(offset + POSITION_OFFSET, position);
        records.putLong(offset + TIME_OFFSET, timeMs);
    }

    /** The methods below require this, unless they say otherwise. */
    public boolean contains(long index) {
        return index >= firstIndex && index <= lastIndex;
    }

    public long getPosition(long index) {
        return records.getLong(getHashOffset(index) + POSITION_OFFSET);
    }

    public long getTimeMs(long index) {
        return records.getLong(getHashOffset(index) + TIME_OFFSET);
    }

    /** Returns {@link LogEntry#NO_EXPECTED_HASH} for an index that the history does not contain. */
    public long getHashPrefix(long index) {
        return contains(index)
                ? records.getLong(getHashOffset(index), ByteOrder.LITTLE_ENDIAN)
                : LogEntry.NO_EXPECTED_HASH;
    }

    public boolean hasHash(long index, byte[] hash) {
        int offset = getHashOffset(index);
        return Arrays.equals(bytes, offset, offset + OutputChain.HASH_BYTES, hash, 0, OutputChain.HASH_BYTES);
    }

    public void copyHash(long index, byte[] target) {
        records.getBytes(getHashOffset(index), target);
    }

    /** Describes any index for logs and evidence. */
    String describeIndex(long index) {
        if (!contains(index)) {
            return "logIndex=" + index;
        }
        int offset = getHashOffset(index);
        return "logIndex=" + index + " position=" + getPosition(index) + " hash="
                + HexFormat.of().formatHex(bytes, offset, offset + OutputChain.HASH_BYTES);
    }

    private int getHashOffset(long index) {
        return ((int) index & (capacity - 1)) * RECORD_BYTES;
    }
}
