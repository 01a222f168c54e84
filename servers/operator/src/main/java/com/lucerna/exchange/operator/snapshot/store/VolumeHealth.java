package com.lucerna.exchange.operator.snapshot.store;

import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.volume.Volume;

/** What the snapshot volume says about this operator's fitness to take over. Any thread may call the getters. */
public final class VolumeHealth {
    private final Volume volume;
    private final boolean hasDivergenceEvidence;
    private volatile boolean canSaveSnapshot = true;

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

    public void recordIoError(SnapshotStatus status) {
        savedEpochAtError = status.savedEpoch();
        canSaveSnapshot = false;
    }

    /** Keeps the previous result during a save, which occupies the space that it would test for. */
    public void updateHealth(SnapshotStatus status) {
        if (!status.isSaving()) {
            canSaveSnapshot =
                    status.savedEpoch() > savedEpochAtError && volume.getFreeBytes() > status.lastSnapshotBytes();
        }
    }
}
