package com.lucerna.exchange.storage;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Iterates over the entries in a buffer for as long as their checksum chain holds. */
final class RecordCursor {
    private final RecordFormat format = new RecordFormat();
    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final int limit;
    private int entryOffset;
    private int endOffset;
    private int checksum;
    private int damagedEndOffset;
    private int damagedChecksum;

    RecordCursor(ByteBuffer bytes, int offset, int limit, int previousChecksum) {
        this.bytes = bytes;
        this.buffer = new UnsafeBuffer(bytes);
        this.limit = limit;
        this.endOffset = offset;
        this.checksum = previousChecksum;
    }

    /** Moves to the next entry, or returns false if it is incomplete or invalid. */
    boolean tryAdvance() {
        int offset = endOffset;
        if (limit - offset >= RecordFormat.MARKER_BYTES
                && RecordFormat.getDescriptor(buffer, offset) == RecordFormat.MARKER) {
            offset += RecordFormat.MARKER_BYTES;
        }
        if (limit - offset < RecordFormat.HEADER_BYTES || RecordFormat.getDescriptor(buffer, offset) <= 0) {
            return false;
        }
        int recordBytes = RecordFormat.HEADER_BYTES + RecordFormat.getPayloadLength(buffer, offset);
        int storedChecksum = RecordFormat.getChecksum(buffer, offset);
        if (recordBytes > limit - offset) {
            return false;
        }
        if (format.putChecksum(bytes, offset, recordBytes, checksum) != storedChecksum) {
            damagedEndOffset = offset + recordBytes;
            damagedChecksum = storedChecksum;
            return false;
        }
        entryOffset = offset;
        endOffset = offset + recordBytes;
        checksum = storedChecksum;
        return true;
    }

    /**
     * After a failed {@link #tryAdvance}, moves to the entry after the invalid one, if that has its length and its stored
     * checksum. Otherwise it returns false, and does not move.
     */
    boolean trySkipDamagedEntry() {
        if (damagedEndOffset <= endOffset) {
            return false;
        }
        int validEndOffset = endOffset;
        int validChecksum = checksum;
        endOffset = damagedEndOffset;
        checksum = damagedChecksum;
        if (tryAdvance()) {
            return true;
        }
        endOffset = validEndOffset;
        checksum = validChecksum;
        return false;
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    int getEntryOffset() {
        return entryOffset;
    }

    /** Returns the offset after the last valid entry. */
    int getEndOffset() {
        return endOffset;
    }

    int getChecksum() {
        return checksum;
    }
}
