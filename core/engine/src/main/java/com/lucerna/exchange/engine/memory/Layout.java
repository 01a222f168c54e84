package com.lucerna.exchange.engine.memory;

import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;

/**
 * Assigns offsets to the fields of a fixed-size record, in the order of declaration. Memory order is a matter of cache
 * lines; the canonical encoding lists its fields separately.
 */
public final class Layout {
    private final String name;
    private final int recordBytes;
    private final List<Field> fields = new ArrayList<>();
    private int nextOffset;

    /** Creates a layout whose first 8 bytes belong to the table: the copy-on-write stamp. */
    public Layout(String name, int recordBytes) {
        if (recordBytes % 32 != 0) {
            throw new IllegalArgumentException("recordBytes=" + recordBytes + " is not a multiple of 32");
        }
        this.name = name;
        this.recordBytes = recordBytes;
        nextOffset = Long.BYTES;
    }

    public String getName() {
        return name;
    }

    public int getRecordBytes() {
        return recordBytes;
    }

    public RecordType createType() {
        return new RecordType(Integer.numberOfTrailingZeros(recordBytes));
    }

    /** Returns the fields declared so far. */
    public List<Field> getFields() {
        return List.copyOf(fields);
    }

    /** Checks that the fields so far fit the first cache line, and puts the next at the start of the second. */
    public Layout startSecondLine() {
        if (nextOffset > BitUtil.CACHE_LINE_LENGTH) {
            throw new IllegalStateException("layout=" + name + " has " + nextOffset + " bytes in its first cache line");
        }
        nextOffset = BitUtil.CACHE_LINE_LENGTH;
        return this;
    }

    public Field.Int64 addInt64(String fieldName) {
        return addField(new Field.Int64(fieldName, allocateBytes(Long.BYTES, Long.BYTES)));
    }

    public Field.Uint48 addUint48(String fieldName) {
        return addField(new Field.Uint48(fieldName, allocateBytes(Field.Uint48.BYTES, Integer.BYTES)));
    }

    public Field.Int32 addInt32(String fieldName) {
        return addField(new Field.Int32(fieldName, allocateBytes(Integer.BYTES, Integer.BYTES)));
    }

    public Field.Uint32 addUint32(String fieldName) {
        return addField(new Field.Uint32(fieldName, allocateBytes(Integer.BYTES, Integer.BYTES)));
    }

    public Field.Uint16 addUint16(String fieldName) {
        return addField(new Field.Uint16(fieldName, allocateBytes(Short.BYTES, Short.BYTES)));
    }

    public Field.Uint8 addUint8(String fieldName) {
        return addField(new Field.Uint8(fieldName, allocateBytes(1, 1)));
    }

    public Field.Bytes addBytes(String fieldName, int length) {
        return addField(new Field.Bytes(fieldName, allocateBytes(length, Integer.BYTES), length));
    }

    private <F extends Field> F addField(F field) {
        fields.add(field);
        return field;
    }

    private int allocateBytes(int byteCount, int alignment) {
        int offset = BitUtil.align(nextOffset, alignment);
        nextOffset = offset + byteCount;
        if (nextOffset > recordBytes) {
            throw new IllegalStateException(
                    "layout=" + name + " needs " + nextOffset + " bytes but recordBytes=" + recordBytes);
        }
        return offset;
    }
}
