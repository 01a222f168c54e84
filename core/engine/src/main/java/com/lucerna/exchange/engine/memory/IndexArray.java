package com.lucerna.exchange.engine.memory;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Addresses an off-heap array of int32 record indexes that starts on a cache line. Each line has 15 of them and a word
 * that stays 0, so that a store can prefetch it; prefetching loads overlap less than half as well.
 */
public final class IndexArray {
    public static final int SLOTS_PER_LINE = BitUtil.CACHE_LINE_LENGTH / Integer.BYTES - 1;

    /** 2^35 / 15, rounded up, which gives the exact quotient of every 32-bit dividend. */
    private static final long RECIPROCAL = Math.ceilDiv(1L << 35, SLOTS_PER_LINE);

    private IndexArray() {}

    /** Returns the size of an array, in whole cache lines. */
    public static long computeBytes(long slotCount) {
        return Math.ceilDiv(slotCount, SLOTS_PER_LINE) * BitUtil.CACHE_LINE_LENGTH;
    }

    /** Returns the address of the slot with a non-negative {@code slotIndex}. */
    public static long getSlot(long arrayAddress, int slotIndex) {
        return arrayAddress + (slotIndex + ((slotIndex * RECIPROCAL) >>> 35)) * Integer.BYTES;
    }

    /** Starts loading the cache line of the slot at the address {@code slot}. */
    public static void touchSlot(long slot) {
        UnsafeApi.putByte(slot | (BitUtil.CACHE_LINE_LENGTH - 1), (byte) 0);
    }
}
