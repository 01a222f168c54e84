package com.lucerna.exchange.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.EntryType;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The records of a segment, which follow its header without padding. Not thread-safe.
 *
 * <pre>
 * entry:  uint24 payloadLength, uint8 1 + entryType, uint32 checksum, int64 term, payload
 * marker: uint32 MARKER, int64 tag
 * </pre>
 *
 * The checksum is the CRC-32C of the entry with the previous checksum in that field, so stale bytes never validate. A
 * marker starts every write. Writes are sequential, so a marker proves that everything before it had been synced.
 */
final class RecordFormat {
    static final int HEADER_BYTES = 16;
    static final int MARKER_BYTES = 12;
    static final int MARKER = 0xFE6B72A5;

    private static final int CHECKSUM_OFFSET = 4;
    private static final int TERM_OFFSET = 8;
    private static final int LENGTH_BITS = 24;

    private final CRC32C crc = new CRC32C();

    static void putHeader(MutableDirectBuffer buffer, int offset, long term, EntryType type, int payloadLength) {
        buffer.putInt(offset, (type.getCode() + 1) << LENGTH_BITS | payloadLength, LITTLE_ENDIAN);
        buffer.putLong(offset + TERM_OFFSET, term, LITTLE_ENDIAN);
    }

    static int getDescriptor(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset, LITTLE_ENDIAN);
    }

    static int getPayloadLength(DirectBuffer buffer, int offset) {
        return getDescriptor(buffer, offset) & ((1 << LENGTH_BITS) - 1);
    }

    static EntryType getType(DirectBuffer buffer, int offset) {
        return EntryType.fromCode((getDescriptor(buffer, offset) >>> LENGTH_BITS) - 1);
    }

    static long getTerm(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + TERM_OFFSET, LITTLE_ENDIAN);
    }

    static int getChecksum(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset + CHECKSUM_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns a marker's tag. The log's secret, odd {@code salt} makes it distinct for each location, and keeps a client from forging one inside a payload. */
    static long computeMarkerTag(long salt, long sequence, int fileOffset) {
        return salt * (2 * (sequence << Integer.SIZE | fileOffset) + 1);
    }

    /** Computes, stores and returns the checksum of the entry at {@code offset}. */
    int putChecksum(ByteBuffer buffer, int offset, int recordBytes, int previousChecksum) {
        buffer.clear().putInt(offset + CHECKSUM_OFFSET, previousChecksum);
        int checksum = computeChecksum(buffer, offset, recordBytes);
        buffer.putInt(offset + CHECKSUM_OFFSET, checksum);
        return checksum;
    }

    /** Returns the CRC-32C of a range, and clears the buffer's position and limit. */
    int computeChecksum(ByteBuffer buffer, int offset, int length) {
        crc.reset();
        crc.update(buffer.limit(offset + length).position(offset));
        buffer.clear();
        return (int) crc.getValue();
    }
}
