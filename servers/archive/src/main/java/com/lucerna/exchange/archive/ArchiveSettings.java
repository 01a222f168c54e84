package com.lucerna.exchange.archive;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

/**
 * The {@code [archive]} table of {@code settings.toml}.
 *
 * @param retentionDays the age after which the log, snapshots and history may be deleted; 0 keeps everything
 * @param snapshotIntervalS the log time between two stored snapshots, which bounds the replay at a start
 * @param downloadMibPerSecond the rate at which a snapshot is fetched from an operator
 * @param holeTimeoutMs the wait for unreachable operators before the copy continues after the entries that the others lack
 */
public record ArchiveSettings(int retentionDays, int snapshotIntervalS, int downloadMibPerSecond, int holeTimeoutMs) {
    public static final ArchiveSettings DEFAULTS = new ArchiveSettings(0, 1800, 24, 30_000);

    public ArchiveSettings {
        checkRange("retention_days", retentionDays, 0, 3650);
        checkRange("snapshot_interval_s", snapshotIntervalS, 1, 86_400);
        checkRange("download_mib_per_second", downloadMibPerSecond, 1, 10_000);
        checkRange("hole_timeout_ms", holeTimeoutMs, 100, 86_400_000);
    }
}
