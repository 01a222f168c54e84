package com.lucerna.exchange.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.checkpoint.Digest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Flyweight over the payload of one Raft application entry. Little endian:
 *
 * <pre>
 *  0 uint8 format version
 *  1 uint8 {@link EntryKind}
 *  2 uint16 {@link TermHistory#getNextTermTag} of the leader that first logged it; 0 from earlier releases
 *  4 int32 generation of the cluster that first logged the entry
 *  8 int64 input position
 * 16 int64 log time in Unix milliseconds
 * 24 int64 {@link OutputChain#getHashPrefix} after this entry, as the exporting cluster verified it; otherwise 0
 * 32 payload
 * </pre>
 *
 * A new cluster imports the entries of the old one unchanged, apart from the expected hash.
 */
public final class LogEntry {
    public static final int HEADER_BYTES = 32;
    public static final long NO_EXPECTED_HASH = 0;

    private static final int FORMAT_VERSION = 1;
    private static final int KIND_OFFSET = 1;
    private static final int TERM_OFFSET = 2;
    private static final int GENERATION_OFFSET = 4;
    private static final int POSITION_OFFSET = 8;
    private static final int TIME_OFFSET = 16;
    private static final int EXPECTED_HASH_OFFSET = 24;

    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;

    public static LogEntry fromBytes(byte[] bytes) {
        return new LogEntry().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    /** Writes the header of an entry without an expected hash. */
    public static void putHeader(
            MutableDirectBuffer buffer, int offset, EntryKind kind, int generation, long position, long timeMs) {
        buffer.putInt(offset, FORMAT_VERSION | kind.getCode() << Byte.SIZE, LITTLE_ENDIAN);
        buffer.putInt(offset + GENERATION_OFFSET, generation, LITTLE_ENDIAN);
        buffer.putLong(offset + POSITION_OFFSET, position, LITTLE_ENDIAN);
        buffer.putLong(offset + TIME_OFFSET, timeMs, LITTLE_ENDIAN);
        putExpectedHashPrefix(buffer, offset, NO_EXPECTED_HASH);
    }

    public static void putTermTag(MutableDirectBuffer buffer, int offset, short termTag) {
        buffer.putShort(offset + TERM_OFFSET, termTag, LITTLE_ENDIAN);
    }

    public static void putExpectedHashPrefix(MutableDirectBuffer buffer, int offset, long hashPrefix) {
        buffer.putLong(offset + EXPECTED_HASH_OFFSET, hashPrefix, LITTLE_ENDIAN);
    }

    /**
     * Points this flyweight at an entry.
     *
     * @throws IllegalArgumentException if it is too short or of an unknown format version
     */
    public LogEntry wrap(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_BYTES) {
            throw new IllegalArgumentException("log entry length=" + length + " is less than " + HEADER_BYTES);
        }
        if (buffer.getByte(offset) != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "log entry formatVersion=" + buffer.getByte(offset) + " is not " + FORMAT_VERSION);
        }
        this.buffer = buffer;
        this.offset = offset;
        this.length = length;
        return this;
    }

    public EntryKind getKind() {
        return EntryKind.fromCode(buffer.getByte(offset + KIND_OFFSET));
    }

    public int getGeneration() {
        return buffer.getInt(offset + GENERATION_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns a number that differs between the entries of successive leaders, also of different clusters. */
    public long getTermId() {
        return (long) getGeneration() << Short.SIZE
                | Short.toUnsignedInt(buffer.getShort(offset + TERM_OFFSET, LITTLE_ENDIAN));
    }

    public long getPosition() {
        return buffer.getLong(offset + POSITION_OFFSET, LITTLE_ENDIAN);
    }

    public long getTimeMs() {
        return buffer.getLong(offset + TIME_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns what {@link #getExpectedHashPrefix} is for the entry that leads to {@code outputHash}. */
    public static long getHashPrefix(Digest outputHash) {
        return ByteBuffer.wrap(outputHash.toBytes())
                .order(ByteOrder.LITTLE_ENDIAN)
                .getLong();
    }

    public long getExpectedHashPrefix() {
        return buffer.getLong(offset + EXPECTED_HASH_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns the id that an entry of the handoff protocol carries. */
    public long getAnnouncementId() {
        return buffer.getLong(getPayloadOffset(), LITTLE_ENDIAN);
    }

    /** Returns the version that a {@link EntryKind#RAISE_RULES} entry carries. */
    public int getRulesVersion() {
        return buffer.getInt(getPayloadOffset(), LITTLE_ENDIAN);
    }

    public byte[] copyBytes() {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    /** Returns the length with the header. */
    public int getLength() {
        return length;
    }

    public int getPayloadOffset() {
        return offset + HEADER_BYTES;
    }

    public int getPayloadLength() {
        return length - HEADER_BYTES;
    }
}
