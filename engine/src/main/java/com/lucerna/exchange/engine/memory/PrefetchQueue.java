package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Software prefetch for the thread that owns the tables; Java has no such instruction. The processor overlaps cache
 * misses only within its reorder buffer, so the lines are collected first and then requested in a loop that does nothing
 * else. A store is a better substitute than a load, because it retires at once (see {@code journal/engine-speed.md}).
 */
public final class PrefetchQueue {
    private static final int CAPACITY = 512;

    /** The int64 words whose top byte is always 0, so that storing 0 there changes nothing. */
    private final long[] storedWords = new long[CAPACITY];

    private final long[] loadedAddresses = new long[CAPACITY];
    private final Prefetcher prefetcher = new Prefetcher();
    private int storeCount;
    private int loadCount;

    /** Adds a record's first cache line. */
    public void addRecord(long record) {
        storedWords[storeCount] = record;
        if (++storeCount == CAPACITY) {
            touchLines();
        }
    }

    /** Adds the cache line of a field whose value is always from 0 to 2^56 - 1. */
    public void addField(long record, Field.Int64 field) {
        addRecord(record + field.offset());
    }

    /** Adds the cache line of any mapped address. */
    public void addAddress(long address) {
        loadedAddresses[loadCount] = address;
        if (++loadCount == CAPACITY) {
            touchLines();
        }
    }

    /** Starts loading the queued lines, and empties the queue. */
    public void touchLines() {
        for (int i = 0; i < storeCount; i++) {
            UnsafeApi.putByte(storedWords[i] + Long.BYTES - 1, (byte) 0);
        }
        int checksum = 0;
        for (int i = 0; i < loadCount; i++) {
            checksum += UnsafeApi.getByte(loadedAddresses[i]);
        }
        prefetcher.keepValue(checksum);
        storeCount = 0;
        loadCount = 0;
    }
}
