package com.lucerna.exchange.storage;

import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment: {@code uint32 magic, uint16 version, uint16 isReset, int64 sequence, int64 firstIndex, int64
 * previousTerm, int64 nonce, uint32 checksum}. The segment replaces all entries from {@code firstIndex} on in earlier
 * segments, which makes a truncation atomic.
 *
 * @param isReset whether the entries before {@code firstIndex} are removed too
 * @param nonce differs between starts of the process, so that the remains of a torn write never join a later chain.
 *     It also holds the {@link OwnerTag}.
 */
record SegmentHeader(long sequence, long firstIndex, long previousTerm, boolean isReset, long nonce) {
    static final int BYTES = 44;

    private static final int MAGIC = 0x474F4C4C;
    private static final short VERSION = 1;
    private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

    static @Nullable SegmentHeader readHeader(VolumeFile file, long expectedSequence) {
        ByteBuffer buffer = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        return decode(buffer, file.read(0, buffer), expectedSequence);
    }

    /** Returns the header in {@code buffer}, or null if it is invalid or left over from the file's previous use. */
    static @Nullable SegmentHeader decode(ByteBuffer buffer, int length, long expectedSequence) {
        if (length < BYTES
                || new RecordFormat().computeChecksum(buffer, 0, CHECKSUM_OFFSET) != getChecksum(buffer)
                || buffer.getInt() != MAGIC) {
            return null;
        }
        short version = buffer.getShort();
        if (version != VERSION) {
            throw new IllegalStateException("log segment version=" + version + " is unsupported; expected " + VERSION);
        }
        boolean isReset = buffer.getShort() != 0;
        var header = new SegmentHeader(buffer.getLong(), buffer.getLong(), buffer.getLong(), isReset, buffer.getLong());
        return header.sequence == expectedSequence ? header : null;
    }

    /** Returns the checksum of the header in {@code buffer}, which starts the chain of the segment's entries. */
    static int getChecksum(ByteBuffer buffer) {
        return buffer.getInt(CHECKSUM_OFFSET);
    }

    void encode(ByteBuffer buffer) {
        buffer.clear().putInt(MAGIC).putShort(VERSION).putShort((short) (isReset ? 1 : 0));
        buffer.putLong(sequence).putLong(firstIndex).putLong(previousTerm).putLong(nonce);
        buffer.putInt(CHECKSUM_OFFSET, new RecordFormat().computeChecksum(buffer, 0, CHECKSUM_OFFSET));
    }
}
