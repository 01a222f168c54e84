package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Software prefetch; Java has no such instruction. The processor overlaps cache misses only within its reorder buffer, so
 * callers request lines in short loops. Any thread may prefetch with loads. The owner of the tables prefers stores, which
 * retire at once (see {@code journal/engine-speed.md}).
 */
public final class Prefetcher {
    /** Keeps the JIT compiler from removing the loads; it removes an unused volatile load too. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int checksum;

    /** Starts loading a record's first cache line, by storing 0 in the top byte of its stamp, which is always 0. */
    public static void touchRecord(long record) {
        UnsafeApi.putByte(record + Long.BYTES - 1, (byte) 0);
    }

    /** Starts loading the cache line of a field whose value is always from 0 to 2^56 - 1. */
    public static void touchField(long record, Field.Int64 field) {
        touchRecord(record + field.offset());
    }

    /** Starts loading the cache line of a field whose value is always from 0 to 2^24 - 1. */
    public static void touchField(long record, Field.Int32 field) {
        UnsafeApi.putByte(record + field.offset() + Integer.BYTES - 1, (byte) 0);
    }

    /** Starts loading the cache line of any mapped address. */
    public void touchLine(long address) {
        keepValue(UnsafeApi.getByte(address));
    }

    /** Starts loading the lines of the first {@code count} addresses. In a loop that also computes them, few of the misses would overlap. */
    public void touchLines(long[] addresses, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += UnsafeApi.getByte(addresses[i]);
        }
        keepValue(sum);
    }

    /** Keeps the loads that computed {@code value}. */
    public void keepValue(int value) {
        checksum += value;
    }
}
