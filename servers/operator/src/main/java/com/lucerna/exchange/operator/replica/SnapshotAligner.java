package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings operators whose saves outlast an epoch back to the same epochs. An operator that has skipped the previous epoch
 * end holds the next snapshot until its peers have reported. If their skips leave no majority for it, it skips this one
 * too, and so is free when they are.
 */
public final class SnapshotAligner {
    /** Reported in place of a skipped position by an operator that can sign no checkpoint. */
    public static final long CANNOT_SIGN = -1;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotAligner.class);
    private static final long HOLD_NS = 2 * ServingStatus.INTERVAL_NS;
    private static final long REPORT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final OperatorSpec spec;
    private final Consumer<FrozenEpoch> snapshotConsumer;
    private final @Nullable PeerReport[] peerReports;
    private long skippedPosition;
    private boolean isPreviousEpochSkipped;
    private @Nullable FrozenEpoch heldEpoch;
    private long holdEndNs;
    private long pollNs;

    private record PeerReport(long skippedPosition, long timeNs) {}

    SnapshotAligner(OperatorSpec spec, Consumer<FrozenEpoch> snapshotConsumer) {
        this.spec = spec;
        this.snapshotConsumer = snapshotConsumer;
        peerReports = new PeerReport[spec.getOperatorCount()];
    }

    /** Returns the input position of the last epoch end whose snapshot this operator skipped, or 0. */
    public long getSkippedPosition() {
        return skippedPosition;
    }

    public void recordPeerSkip(int peerId, long peerSkippedPosition, long nowNs) {
        peerReports[peerId] = peerSkippedPosition == CANNOT_SIGN ? null : new PeerReport(peerSkippedPosition, nowNs);
    }

    void recordSkip(long position) {
        skippedPosition = position;
        isPreviousEpochSkipped = true;
    }

    void offerSnapshot(FrozenEpoch epoch) {
        // A standby cluster signs nothing, and compares its snapshots with the source cluster's certificates.
        if (isPreviousEpochSkipped && epoch.cluster().copyState().getGeneration() == spec.getGeneration()) {
            heldEpoch = epoch;
            holdEndNs = pollNs + HOLD_NS;
        } else {
            snapshotConsumer.accept(epoch);
        }
        isPreviousEpochSkipped = false;
    }

    /** Saves or skips the held snapshot once its time is over. Call it periodically. */
    public void releaseSnapshotIfDue(long nowNs) {
        pollNs = nowNs;
        FrozenEpoch epoch = heldEpoch;
        if (epoch == null || nowNs - holdEndNs < 0) {
            return;
        }
        heldEpoch = null;
        long position = epoch.cluster().copyState().getPosition();
        if (isMajorityRuledOut(position, nowNs)) {
            LOG.info(
                    "Skipping the snapshot of epoch={}, as the other operators did",
                    epoch.cluster().getEndedEpoch());
            epoch.engine().close();
            recordSkip(position);
        } else {
            snapshotConsumer.accept(epoch);
        }
    }

    /** Returns whether so many operators have skipped the snapshot at {@code position} that it cannot be certified. */
    public boolean isMajorityRuledOut(long position, long nowNs) {
        int skipCount = skippedPosition == position ? 1 : 0;
        int signerCount = 1 - skipCount;
        for (PeerReport report : peerReports) {
            if (report == null || nowNs - report.timeNs() >= REPORT_TIMEOUT_NS) {
                continue;
            }
            if (report.skippedPosition() == position) {
                skipCount++;
            } else {
                signerCount++;
            }
        }
        return skipCount > 0 && signerCount < spec.getMajorityCount();
    }

    /** Forgets the epoch ends of an abandoned state. */
    void clearEpochs() {
        skippedPosition = 0;
        isPreviousEpochSkipped = false;
        if (heldEpoch != null) {
            heldEpoch.engine().close();
            heldEpoch = null;
        }
    }
}
