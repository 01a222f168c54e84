package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.Region;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** One chunk off the heap, and space for two records. See {@code docs/state-format.md} for the header. */
final class ChunkBuffer implements AutoCloseable {

    private static final Field.Uint8 VERSION = new Field.Uint8("formatVersion", 0);
    private static final Field.Uint8 SECTION_ID = new Field.Uint8("sectionId", 1);
    static final Field.Int32 CHUNK_INDEX = new Field.Int32("chunkIndex", 2);
    static final Field.Int32 FIRST_RECORD_INDEX = new Field.Int32("firstRecordIndex", 6);
    static final Field.Int32 RECORD_COUNT = new Field.Int32("recordCount", 10);
    private static final int HEADER_BYTES = 14;
    /** A chunk ends with the record that makes it at least this long. */
    private static final int FULL_LENGTH = FrozenState.MAX_CHUNK_LENGTH - RecordCodec.MAX_ENCODED_BYTES;

    private final Region region = new Region(
            "chunk buffer",
            2 * Section.MAX_RECORD_BYTES + FrozenState.MAX_CHUNK_LENGTH + RecordCodec.MAX_ENCODED_BYTES);
    /** The address of space for one decoded or frozen record. */
    final long record = region.getAddress();

    /** The address of space for one more record, for a {@link RecordSource}. */
    final long scratch = record + Section.MAX_RECORD_BYTES;

    final long header = scratch + Section.MAX_RECORD_BYTES;

    private final UnsafeBuffer bytes = new UnsafeBuffer(header, FrozenState.MAX_CHUNK_LENGTH);
    private long cursor;
    private long end;
    private Section section = Section.END;

    private RecordCodec codec = section.codec;

    /** Returns the format that a state is encoded in while these rules are in force. Versions 1 and 2 share format 1. */
    static int getFormatVersion(int rulesVersion) {
        return Math.max(1, rulesVersion - 1);
    }

    /** Returns the codec of the present chunk's section and format. */
    RecordCodec getCodec() {
        return codec;
    }

    private void selectSection(Section chunkSection, int formatVersion) {
        section = chunkSection;
        codec = section.codec.selectVersion(formatVersion + 1);
    }

    void beginChunk(int formatVersion, Section chunkSection, int chunkIndex, int firstRecordIndex) {
        selectSection(chunkSection, formatVersion);
        VERSION.set(header, formatVersion);
        SECTION_ID.set(header, section.id);
        CHUNK_INDEX.set(header, chunkIndex);
        FIRST_RECORD_INDEX.set(header, firstRecordIndex);
        RECORD_COUNT.set(header, 0);
        cursor = header + HEADER_BYTES;
    }

    boolean isFull() {
        return cursor - header >= FULL_LENGTH;
    }

    /** Appends the encoded records of {@code batch} from {@code firstOrdinal} until the chunk is full, and returns the next ordinal. */
    int appendRecords(RecordBatch batch, int firstOrdinal) {
        long start = batch.getEncoding(firstOrdinal);
        long fullAddress = start + FULL_LENGTH - (cursor - header);
        int ordinal = firstOrdinal;
        while (ordinal < batch.recordCount && batch.getEncoding(ordinal) < fullAddress) {
            ordinal++;
        }
        long length = batch.getEncoding(ordinal) - start;
        UnsafeApi.copyMemory(start, cursor, length);
        cursor += length;
        RECORD_COUNT.add(header, ordinal - firstOrdinal);
        return ordinal;
    }

    /** Copies the encoded chunk, and returns its length. */
    int copyChunk(MutableDirectBuffer target, int offset) {
        int length = (int) (cursor - header);
        target.putBytes(offset, bytes, 0, length);
        return length;
    }

    /** Prepares to decode a chunk, and returns its section. */
    Section loadChunk(DirectBuffer chunk, int offset, int length) {
        if (length < HEADER_BYTES || length > FrozenState.MAX_CHUNK_LENGTH) {
            throw new StateFormatException("chunk length=" + length + " is outside [" + HEADER_BYTES + ", "
                    + FrozenState.MAX_CHUNK_LENGTH + "]");
        }
        chunk.getBytes(offset, bytes, 0, length);
        int formatVersion = VERSION.get(header);
        if (formatVersion < 1 || formatVersion > getFormatVersion(RulesVersion.CURRENT)) {
            throw new StateFormatException("formatVersion=" + formatVersion + " is not supported by this release");
        }
        Section chunkSection = Arrays.stream(Section.values())
                .filter(candidate -> candidate.id == SECTION_ID.get(header))
                .findFirst()
                .orElseThrow(() -> createException("sectionId=" + SECTION_ID.get(header) + " is unknown"));
        selectSection(chunkSection, formatVersion);
        cursor = header + HEADER_BYTES;
        end = header + length;
        if (RECORD_COUNT.get(header) < 0 || RECORD_COUNT.get(header) > end - cursor) {
            throw createException("recordCount=" + RECORD_COUNT.get(header) + " does not fit length=" + length);
        }
        return section;
    }

    /** Decodes the next record into the zeroed record at {@code target}. */
    void decodeRecord(long target) {
        cursor = codec.decodeRecord(cursor, target);
        if (cursor == RecordCodec.MALFORMED || cursor > end) {
            throw createException("a record is cut off or has a value that does not fit its field");
        }
    }

    /** Decodes the next record into {@link #record}, and returns that address. */
    long decodeRecord() {
        UnsafeApi.setMemory(record, section.recordBytes, (byte) 0);
        decodeRecord(record);
        return record;
    }

    void checkFullyDecoded() {
        if (cursor != end) {
            throw createException("byteCount=" + (end - cursor) + " follow the last record");
        }
    }

    /** Rejects the chunk unless {@code isValid}; the name and value identify the record. */
    void checkField(boolean isValid, String name, long value) {
        if (!isValid) {
            throw createException("section=" + section + " has an invalid record with " + name + "=" + value);
        }
    }

    StateFormatException createException(String problem) {
        return new StateFormatException("chunkIndex=" + CHUNK_INDEX.get(header) + " is malformed: " + problem);
    }

    @Override
    public void close() {
        region.close();
    }
}
