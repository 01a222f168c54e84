package com.lucerna.exchange.gateway.cluster;

/** Keeps the highest watermark of a gateway's shards across restarts. Shard threads call it concurrently. */
public interface WatermarkStore {
    /** Returns the highest watermark known, or {@link Watermark#NONE}. */
    Watermark load();

    /** Schedules a save without blocking. A watermark below the stored one is ignored. */
    void save(Watermark watermark);
}
