package com.lucerna.exchange.gateway.cluster;

import java.util.List;

/**
 * Keeps what a gateway's shards have witnessed across restarts. Shard threads call it concurrently. A save does not
 * block, and survives the end of the process from the moment that it returns. It reaches the disk in the background.
 */
public interface WatermarkStore {
    /** Saves one shard's watermarks, each later than the one before. */
    interface Writer {
        void saveWatermark(int generation, long term, long logIndex, long position);
    }

    /** Returns the highest watermark known, or {@link Watermark#NONE}. */
    Watermark load();

    Writer createWriter();

    List<GenerationRecord> loadGenerations();

    /** Merges {@code record} with the stored one of its generation. */
    void saveGeneration(GenerationRecord record);
}
