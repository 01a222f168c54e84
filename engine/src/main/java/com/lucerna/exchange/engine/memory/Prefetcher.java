package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Software prefetch for one thread. Java has no such instruction, so this is a load that no branch or address waits for.
 * The processor overlaps such loads only within its reorder buffer, so they belong in a short loop.
 */
public final class Prefetcher {
    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int checksum;

    /** Starts loading the cache line of a mapped address. */
    public void touchLine(long address) {
        checksum += UnsafeApi.getByte(address);
    }
}
