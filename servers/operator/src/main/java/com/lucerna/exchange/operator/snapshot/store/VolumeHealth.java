package com.lucerna.exchange.operator.snapshot.store;

import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.volume.Volume;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the snapshot volume says about this operator's health to take over. Any thread may call the getters. */
public final class VolumeHealth {
    private final Volume volume;
    private final boolean hasDivergenceEvidence;
    private volatile boolean canSaveSnapshot = true;

    /** Describes the last I/O error until a snapshot is saved after it. */
    private volatile @Nullable String ioErrorAlarm;

    /** The newest saved epoch at the time of the last I/O error, or -1. */
    private long savedEpochAtError = -1;

    public VolumeHealth(Volume volume) {
        this.volume = volume;
        hasDivergenceEvidence = volume.listNames().stream()
                .anyMatch(name -> name.startsWith(SnapshotStore.EVIDENCE_PREFIX + SnapshotService.DIVERGENCE_PREFIX));
    }

    public boolean hasDivergenceEvidence() {
        return hasDivergenceEvidence;
    }

    public boolean canSaveSnapshot() {
        return canSaveSnapshot;
    }

    public Optional<String> findAlarm() {
        return Optional.ofNullable(ioErrorAlarm);
    }

    public void recordIoError(SnapshotStatus status, UncheckedIOException error) {
        ioErrorAlarm = "The snapshot volume had an I/O error, and has saved no snapshot since: " + error.getMessage();
        savedEpochAtError = status.savedEpoch();
        canSaveSnapshot = false;
    }

    /** Keeps the previous result during a save, which occupies the space that it would test for. */
    public void updateHealth(SnapshotStatus status) {
        if (status.savedEpoch() > savedEpochAtError) {
            ioErrorAlarm = null;
        }
        if (!status.isSaving()) {
            canSaveSnapshot =
                    status.savedEpoch() > savedEpochAtError && volume.getFreeBytes() > status.lastSnapshotBytes();
        }
    }
}
