package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * A field of an off-heap record, accessed by the record's address. The implementations are Java records, so the JIT
 * compiler folds the offset of a {@code static final} field into the instruction.
 */
public sealed interface Field {
    String name();

    int offset();

    /** A signed 64-bit integer. */
    record Int64(String name, int offset) implements Field {
        public long get(long record) {
            return UnsafeApi.getLong(record + offset);
        }

        public void set(long record, long value) {
            UnsafeApi.putLong(record + offset, value);
        }

        /** Adds {@code delta} and returns the sum. */
        public long add(long record, long delta) {
            long sum = UnsafeApi.getLong(record + offset) + delta;
            UnsafeApi.putLong(record + offset, sum);
            return sum;
        }
    }

    /** A signed 32-bit integer. */
    record Int32(String name, int offset) implements Field {
        public int get(long record) {
            return UnsafeApi.getInt(record + offset);
        }

        public void set(long record, int value) {
            UnsafeApi.putInt(record + offset, value);
        }

        /** Adds {@code delta} and returns the sum. */
        public int add(long record, int delta) {
            int sum = UnsafeApi.getInt(record + offset) + delta;
            UnsafeApi.putInt(record + offset, sum);
            return sum;
        }
    }

    /** An unsigned 32-bit integer. */
    record Uint32(String name, int offset) implements Field {
        public long get(long record) {
            return Integer.toUnsignedLong(UnsafeApi.getInt(record + offset));
        }

        public void set(long record, long value) {
            UnsafeApi.putInt(record + offset, (int) value);
        }

        public void add(long record, int delta) {
            UnsafeApi.putInt(record + offset, UnsafeApi.getInt(record + offset) + delta);
        }
    }

    /** An unsigned 16-bit integer. */
    record Uint16(String name, int offset) implements Field {
        public int get(long record) {
            return UnsafeApi.getChar(record + offset);
        }

        public void set(long record, int value) {
            UnsafeApi.putChar(record + offset, (char) value);
        }

        /** Returns the new value. */
        public int add(long record, int delta) {
            set(record, get(record) + delta);
            return get(record);
        }
    }

    /** An unsigned 8-bit integer. */
    record Uint8(String name, int offset) implements Field {
        public int get(long record) {
            return UnsafeApi.getByte(record + offset) & 0xFF;
        }

        public void set(long record, int value) {
            UnsafeApi.putByte(record + offset, (byte) value);
        }
    }

    /** A byte string of at most 127 bytes, padded with zeros to {@code length}. */
    record Bytes(String name, int offset, int length) implements Field {
        public long getAddress(long record) {
            return record + offset;
        }

        public byte[] get(long record) {
            byte[] value = new byte[length];
            UnsafeApi.copyMemory(null, record + offset, value, UnsafeApi.arrayBaseOffset(byte[].class), length);
            return value;
        }

        /** Sets the field to {@code value}, which has exactly {@code length} bytes. */
        public void set(long record, byte[] value) {
            if (value.length != length) {
                throw new IllegalArgumentException("value.length=" + value.length + " is not " + length);
            }
            UnsafeApi.copyMemory(value, UnsafeApi.arrayBaseOffset(byte[].class), null, record + offset, length);
        }
    }

    /** An unsigned integer of 6 bytes. As a time in milliseconds it reaches the year 10889. */
    record Uint48(String name, int offset) implements Field {
        static final int BYTES = 6;

        public long get(long record) {
            return readValue(record + offset);
        }

        public void set(long record, long value) {
            writeValue(record + offset, value);
        }

        static long readValue(long address) {
            return Integer.toUnsignedLong(UnsafeApi.getInt(address))
                    | (long) UnsafeApi.getChar(address + Integer.BYTES) << Integer.SIZE;
        }

        static void writeValue(long address, long value) {
            UnsafeApi.putInt(address, (int) value);
            UnsafeApi.putChar(address + Integer.BYTES, (char) (value >>> Integer.SIZE));
        }
    }
}
