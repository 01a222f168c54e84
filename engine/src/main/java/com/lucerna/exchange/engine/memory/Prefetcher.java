package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Software prefetch for one thread; Java has no such instruction. The processor overlaps cache misses only within its
 * reorder buffer, so the calls belong in a short loop. A store is the better substitute: it retires at once, and more than
 * twice as many stores as loads are in flight (see {@code journal/engine-speed.md}).
 */
public final class Prefetcher {
    /** Keeps the JIT compiler from removing the loads; it removes an unused volatile load too. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int checksum;

    /** Starts loading the cache line of any mapped address. */
    public void touchLine(long address) {
        checksum += UnsafeApi.getByte(address);
    }

    /** Keeps the loads that computed {@code value}. */
    public void keepValue(int value) {
        checksum += value;
    }

    /** Starts loading a record's first cache line for writing. Only the thread that owns the table may call it. */
    public static void touchRecord(long record) {
        touchZeroByte(record);
    }

    /** Starts loading the cache line of a field whose value is always from 0 to 2^56 - 1, for writing. */
    public static void touchField(long record, Field.Int64 field) {
        touchZeroByte(record + field.offset());
    }

    /** Stores 0 in the top byte of a little-endian int64, which is 0 already. */
    private static void touchZeroByte(long address) {
        UnsafeApi.putByte(address + Long.BYTES - 1, (byte) 0);
    }
}
