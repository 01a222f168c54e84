package com.lucerna.exchange.engine.memory;

import java.util.ArrayList;
import java.util.List;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Converts a record to and from its canonical bytes: the listed fields in order, an integer as a zigzag LEB128 varint
 * whatever its width in memory, and a byte string as a uint8 length and its bytes without trailing zeros.
 */
public final class RecordCodec {
    /** An upper bound of the bytes that one call writes or reads, malformed input included. */
    public static final int MAX_ENCODED_BYTES = 4096;
    /** The result of {@link #decodeRecord} when a value does not fit its field. */
    public static final long MALFORMED = -1;

    private static final int BYTE_STRING = 0;
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    /** The bits of a value that 8 bytes of a varint hold. */
    private static final int WORD_VALUE_BITS = 56;

    private final List<Field> fields;
    private final int[] offsets;
    /** An integer's width in bytes, or {@link #BYTE_STRING}. */
    private final int[] widths;

    private final int[] maxLengths;

    /** The codec of the rules versions before {@link #firstRulesVersion}, if they have fewer fields. */
    private final @Nullable RecordCodec previous;

    private final int firstRulesVersion;

    public RecordCodec(List<? extends Field> fields) {
        this(fields, 0, null);
    }

    private RecordCodec(List<? extends Field> fields, int firstRulesVersion, @Nullable RecordCodec previous) {
        this.firstRulesVersion = firstRulesVersion;
        this.previous = previous;
        this.fields = List.copyOf(fields);
        offsets = fields.stream().mapToInt(Field::offset).toArray();
        widths = fields.stream().mapToInt(RecordCodec::getWidth).toArray();
        maxLengths = fields.stream()
                .mapToInt(field -> field instanceof Field.Bytes bytes ? bytes.length() : 0)
                .toArray();
    }

    /**
     * Returns a codec that omits the integer fields {@code newFields} before {@code rulesVersion}. They must be among
     * this codec's fields, and stay zero under earlier rules. Chain calls from the newest version to the oldest.
     */
    public RecordCodec introduceFields(int rulesVersion, Field... newFields) {
        if (previous != null) {
            return new RecordCodec(fields, firstRulesVersion, previous.introduceFields(rulesVersion, newFields));
        }
        List<Field> oldFields = new ArrayList<>(fields);
        oldFields.removeAll(List.of(newFields));
        return new RecordCodec(fields, rulesVersion, new RecordCodec(oldFields));
    }

    /** Returns the codec of the fields that exist under {@code rulesVersion}. */
    public RecordCodec selectVersion(int rulesVersion) {
        return previous == null || rulesVersion >= firstRulesVersion ? this : previous.selectVersion(rulesVersion);
    }

    /** Zeroes the fields that do not exist under {@code rulesVersion}. */
    public void clearLaterFields(long record, int rulesVersion) {
        for (Field field : fields) {
            if (!selectVersion(rulesVersion).fields.contains(field)) {
                writeInteger(record + field.offset(), getWidth(field), 0);
            }
        }
    }

    public List<Field> getFields() {
        return fields;
    }

    /** Writes the record at the address {@code target}, and returns the address after it. */
    public long encodeRecord(long record, long target) {
        long cursor = target;
        for (int i = 0; i < offsets.length; i++) {
            long address = record + offsets[i];
            if (widths[i] == BYTE_STRING) {
                cursor = encodeBytes(address, maxLengths[i], cursor);
                continue;
            }
            long value = readInteger(address, widths[i]);
            long zigzag = value << 1 ^ value >> 63;
            cursor = encodeVarint(zigzag, cursor);
        }
        return cursor;
    }

    /** Fills a zeroed record from the address {@code source}; returns the address after it, or {@link #MALFORMED}. */
    public long decodeRecord(long source, long record) {
        long cursor = source;
        for (int i = 0; i < offsets.length; i++) {
            long address = record + offsets[i];
            int nextByte = UnsafeApi.getByte(cursor++);
            if (widths[i] == BYTE_STRING) {
                if (nextByte < 0 || nextByte > maxLengths[i]) {
                    return MALFORMED;
                }
                for (int j = 0; j < nextByte; j++) {
                    UnsafeApi.putByte(address + j, UnsafeApi.getByte(cursor++));
                }
                continue;
            }
            long zigzag = nextByte;
            if (nextByte < 0) {
                long word = UnsafeApi.getLong(cursor - 1);
                long endBits = ~word & CONTINUATION_BITS;
                zigzag = packSeptets(word & (endBits ^ (endBits - 1)));
                cursor += Math.min(Long.numberOfTrailingZeros(endBits), Long.SIZE - 1) >>> 3;
                nextByte = endBits == 0 ? -1 : 0;
            }
            for (int shift = WORD_VALUE_BITS; nextByte < 0 && shift < Long.SIZE; shift += 7) {
                nextByte = UnsafeApi.getByte(cursor++);
                zigzag |= (nextByte & 0x7FL) << shift;
            }
            long value = zigzag >>> 1 ^ -(zigzag & 1);
            if (nextByte < 0 || !writeInteger(address, widths[i], value)) {
                return MALFORMED;
            }
        }
        return cursor;
    }

    /** Copies the encoded fields from one record to another, and leaves its derived fields alone. */
    public void copyFields(long source, long target) {
        for (int i = 0; i < offsets.length; i++) {
            if (widths[i] == BYTE_STRING) {
                UnsafeApi.copyMemory(source + offsets[i], target + offsets[i], maxLengths[i]);
            } else {
                writeInteger(target + offsets[i], widths[i], readInteger(source + offsets[i], widths[i]));
            }
        }
    }

    /** Returns the value of an integer field of any width. */
    public static long readInteger(Field field, long record) {
        return readInteger(record + field.offset(), getWidth(field));
    }

    private static long readInteger(long address, int width) {
        return switch (width) {
            case Long.BYTES -> UnsafeApi.getLong(address);
            case Field.Uint48.BYTES -> Field.Uint48.readValue(address);
            case Integer.BYTES -> UnsafeApi.getInt(address);
            case Short.BYTES -> UnsafeApi.getChar(address);
            default -> UnsafeApi.getByte(address) & 0xFF;
        };
    }

    /** Returns whether the value fits the width. */
    private static boolean writeInteger(long address, int width, long value) {
        switch (width) {
            case Long.BYTES -> UnsafeApi.putLong(address, value);
            case Field.Uint48.BYTES -> Field.Uint48.writeValue(address, value);
            case Integer.BYTES -> UnsafeApi.putInt(address, (int) value);
            case Short.BYTES -> UnsafeApi.putChar(address, (char) value);
            default -> UnsafeApi.putByte(address, (byte) value);
        }
        return readInteger(address, width) == value;
    }

    /** Returns the address after the varint. It may overwrite up to 7 bytes beyond that. */
    private static long encodeVarint(long value, long target) {
        if (value >>> WORD_VALUE_BITS != 0) {
            UnsafeApi.putLong(target, spreadSeptets(value) | CONTINUATION_BITS);
            return encodeVarint(value >>> WORD_VALUE_BITS, target + Long.BYTES);
        }
        long word = spreadSeptets(value);
        int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
        UnsafeApi.putLong(target, word | (CONTINUATION_BITS & ((1L << lastByteShift) - 1)));
        return target + (lastByteShift >>> 3) + 1;
    }

    /** Moves each 7 of the low 56 bits into a byte of their own. */
    private static long spreadSeptets(long value) {
        long halves = (value & 0xFFFFFFFL) | (value & 0xFFFFFFF0000000L) << 4;
        long quarters = (halves & 0x00003FFF00003FFFL) | (halves & 0x0FFFC0000FFFC000L) << 2;
        return (quarters & 0x007F007F007F007FL) | (quarters & 0x3F803F803F803F80L) << 1;
    }

    /** The inverse of {@link #spreadSeptets}; it ignores the top bit of each byte. */
    private static long packSeptets(long word) {
        long quarters = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
        long halves = (quarters & 0x00003FFF00003FFFL) | (quarters & 0x3FFF00003FFF0000L) >>> 2;
        return (halves & 0xFFFFFFFL) | (halves & 0x0FFFFFFF00000000L) >>> 4;
    }

    private static long encodeBytes(long address, int maxLength, long target) {
        int length = maxLength;
        while (length >= Integer.BYTES && UnsafeApi.getInt(address + length - Integer.BYTES) == 0) {
            length -= Integer.BYTES;
        }
        while (length > 0 && UnsafeApi.getByte(address + length - 1) == 0) {
            length--;
        }
        UnsafeApi.putByte(target, (byte) length);
        for (int i = 0; i < length; i++) {
            UnsafeApi.putByte(target + 1 + i, UnsafeApi.getByte(address + i));
        }
        return target + 1 + length;
    }

    private static int getWidth(Field field) {
        return switch (field) {
            case Field.Int64 _ -> Long.BYTES;
            case Field.Uint48 _ -> Field.Uint48.BYTES;
            case Field.Int32 _ -> Integer.BYTES;
            case Field.Uint32 _ -> throw new IllegalArgumentException("field=" + field + " is for derived state only");
            case Field.Uint16 _ -> Short.BYTES;
            case Field.Uint8 _ -> 1;
            case Field.Bytes _ -> BYTE_STRING;
        };
    }
}
