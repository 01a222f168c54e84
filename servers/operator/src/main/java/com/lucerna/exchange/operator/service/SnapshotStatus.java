package com.lucerna.exchange.operator.service;

import java.util.List;
import java.util.Objects;

/**
 * The progress of a {@link SnapshotService}. An epoch of 0 means none.
 *
 * @param savedEpoch the newest snapshot that is durable here
 * @param signedEpoch the newest that this operator signed
 * @param certifiedEpoch the newest that a majority signed
 * @param registeredEpoch the newest that the registry holds
 * @param reproducedEpoch the newest whose digest this process computed from its own engine and found equal to a
 *     majority-signed one, of whichever generation
 * @param outvotedEpoch the newest whose digest, computed since the last restore, cannot have a majority or failed the
 *     audit; the operator then restores
 * @param prunableIndex the index, in this cluster's log, of the newest majority-signed snapshot that this operator and
 *     a majority of its cluster hold
 * @param lastSaveDurationMs the time from the freeze until the newest snapshot was durable
 * @param certifiedPosition the input position of {@code certifiedEpoch}
 * @param loadingPosition the input position of the snapshot that is being loaded, or 0
 * @param damagedFiles the snapshot files that this process has found damaged, repaired or not
 * @param successorGeneration the latest generation that is known to have taken over from this cluster, or 0
 */
public record SnapshotStatus(
        long savedEpoch,
        long signedEpoch,
        long certifiedEpoch,
        long registeredEpoch,
        long reproducedEpoch,
        long outvotedEpoch,
        long prunableIndex,
        long lastSaveDurationMs,
        long lastSnapshotBytes,
        long certifiedPosition,
        long loadingPosition,
        int successorGeneration,
        boolean isSaving,
        List<String> damagedFiles) {
    public static final SnapshotStatus EMPTY = new SnapshotStatus(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, List.of());

    public SnapshotStatus {
        // The commands must read the report of a release that is too old, to refuse it clearly.
        damagedFiles = List.copyOf(Objects.requireNonNullElse(damagedFiles, List.of()));
    }
}
