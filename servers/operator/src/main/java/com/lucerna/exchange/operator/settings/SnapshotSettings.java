package com.lucerna.exchange.operator.settings;

import com.lucerna.exchange.config.ConfigChecks;

/**
 * The pacing of snapshot I/O, which shares a disk and a network with the log.
 *
 * @param saveMibPerSecond the rate of saving; it rises by itself if a save would take over 15 s or a third of an epoch
 * @param serveMibPerSecond the rate at which this operator sends chunks to all others together
 * @param downloadMibPerSecond the rate at which downloaded chunks are written
 * @param ioBlockKib the largest disk request, which is the longest that a log sync can queue behind a snapshot
 */
public record SnapshotSettings(int saveMibPerSecond, int serveMibPerSecond, int downloadMibPerSecond, int ioBlockKib) {
    public static final SnapshotSettings DEFAULTS = new SnapshotSettings(24, 200, 400, 128);

    public SnapshotSettings {
        ConfigChecks.checkRange("save_mib_per_second", saveMibPerSecond, 1, 100_000);
        ConfigChecks.checkRange("serve_mib_per_second", serveMibPerSecond, 1, 100_000);
        ConfigChecks.checkRange("download_mib_per_second", downloadMibPerSecond, 1, 100_000);
        ConfigChecks.checkRange("io_block_kib", ioBlockKib, 4, 1024);
    }
}
