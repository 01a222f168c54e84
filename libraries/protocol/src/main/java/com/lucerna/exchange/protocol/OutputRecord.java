package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The layout of one engine output: uint16 message length, uint8 route, uint8 flags, int32 key, then the message. */
public final class OutputRecord {
    public static final int HEADER_BYTES = 8;

    /** The key is a gateway shard id, or {@link #ALL_SHARDS}. */
    public static final int ROUTE_GATEWAY = 0;
    /** The key is a market id. */
    public static final int ROUTE_MARKET = 1;
    /** The key is an account id. */
    public static final int ROUTE_ACCOUNT = 2;

    /** Above every shard id, which is a uint16. */
    public static final int ALL_SHARDS = 1 << Short.SIZE;

    private OutputRecord() {}

    /** Writes a record's header. The flags are reserved and zero. */
    public static void putHeader(MutableDirectBuffer buffer, int offset, int route, int key, int messageLength) {
        buffer.putLong(offset, packHeader(route, key, messageLength), ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the header as a little-endian integer. */
    public static long packHeader(int route, int key, int messageLength) {
        return messageLength | (long) route << 16 | (long) key << 32;
    }

    public static int getMessageLength(DirectBuffer buffer, int offset) {
        return buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN) & 0xFFFF;
    }

    public static int getRecordLength(DirectBuffer buffer, int offset) {
        return HEADER_BYTES + getMessageLength(buffer, offset);
    }

    public static int getRoute(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset + 2);
    }

    public static int getKey(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset + 4, ByteOrder.LITTLE_ENDIAN);
    }

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return Messages.getTemplateId(buffer, offset + HEADER_BYTES);
    }

    /** Returns the sequence number of a record on the market or account route. */
    public static long getSequence(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + HEADER_BYTES + Messages.HEADER_BYTES, ByteOrder.LITTLE_ENDIAN);
    }
}
