package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/** Software prefetch with loads, which any one thread may use. The owner of the tables has {@link PrefetchQueue}. */
public final class Prefetcher {
    /** Keeps the JIT compiler from removing the loads; it removes an unused volatile load too. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int checksum;

    /** Starts loading the cache line of any mapped address. */
    public void touchLine(long address) {
        keepValue(UnsafeApi.getByte(address));
    }

    /** Keeps the loads that computed {@code value}. */
    public void keepValue(int value) {
        checksum += value;
    }
}
