package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A gateway's disk. A save survives the process at once, and a power loss only after the background sync. */
final class SimulatedWatermarkStore implements WatermarkStore {
    private final Scheduler scheduler;
    private Watermark watermark = Watermark.NONE;
    private SortedMap<Integer, GenerationRecord> generations = new TreeMap<>();
    private Watermark syncedWatermark = Watermark.NONE;
    private SortedMap<Integer, GenerationRecord> syncedGenerations = new TreeMap<>();
    private boolean isSyncScheduled;

    SimulatedWatermarkStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public Watermark load() {
        return watermark;
    }

    @Override
    public Writer createWriter() {
        return (generation, term, logIndex, position) -> {
            var saved = new Watermark(generation, term, logIndex, position);
            watermark = saved.isAfter(watermark) ? saved : watermark;
            scheduleSync();
        };
    }

    @Override
    public List<GenerationRecord> loadGenerations() {
        return List.copyOf(generations.values());
    }

    @Override
    public void saveGeneration(GenerationRecord record) {
        generations.merge(record.generation(), record, GenerationRecord::mergeWith);
        scheduleSync();
    }

    private void scheduleSync() {
        if (!isSyncScheduled) {
            isSyncScheduled = true;
            scheduler.scheduleAfterMs(
                    GatewayServer.SYNC_INTERVAL_MS - scheduler.getNowMs() % GatewayServer.SYNC_INTERVAL_MS, () -> {
                        isSyncScheduled = false;
                        syncedWatermark = watermark;
                        syncedGenerations = new TreeMap<>(generations);
                    });
        }
    }

    void dropUnsyncedSaves() {
        watermark = syncedWatermark;
        generations = new TreeMap<>(syncedGenerations);
    }
}
