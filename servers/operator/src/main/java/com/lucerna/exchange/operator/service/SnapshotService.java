package com.lucerna.exchange.operator.service;

import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Saves, signs, registers, transfers and restores snapshots. The consensus agent's thread calls every method, and none
 * may block. The work runs on the service's own agents, with their own links.
 */
public interface SnapshotService {
    /** The start of the name of the evidence of a divergence. */
    String DIVERGENCE_PREFIX = "divergence-after-position-";

    /** Encodes, digests, audits and writes a snapshot, paced. The service closes the frozen view as early as it can. */
    void saveSnapshot(FrozenEpoch epoch);

    /** Raises the rate of the save in progress, because a peer waits for it. Repeated while the peer is behind. */
    void expediteSave();

    /**
     * Makes a restore wait for a certified snapshot at or after {@code minPosition}, and load its partial snapshot meanwhile. 0 ends
     * the wait, and the restore takes the newest snapshot that exists.
     */
    void setAwaitedPosition(long minPosition);

    /**
     * Allows signatures on snapshots up to this input position; 0 allows none, as during recovery. Called in every duty
     * cycle. A snapshot is signed only if its cluster state also names this operator's generation.
     */
    void setSignablePosition(long position);

    /** Allows the registration of the checkpoints up to this input position. Later ones stay queued. */
    void setRegistrablePosition(long position);

    /** Reports the last epoch that the committed log has ended, whose snapshot a fast replay may have skipped. */
    void setEndedEpoch(long epoch);

    /** Reports whether the log has entries that await their sync. A save is faster while it has none. Called in every duty cycle. */
    void setLogBusy(boolean isBusy, long nowNs);

    /** Reports whether the log takes no further entries, so that this operator cannot reach a registered epoch. */
    void setLogFull(boolean isFull);

    /** Reports whether the committed log ends seconds before the present time, so that the cluster may have ended later epochs. */
    void setLagging(boolean isLagging);

    /**
     * Abandons any save or earlier request, and restores the newest acceptable snapshot that a majority signed: a
     * local one if possible, otherwise one fetched from the peers or, in a cluster that has none, from the source
     * cluster. It keeps trying until one exists. The result is empty, which means the genesis state, only in the first
     * cluster, if both minimums are 0 and there is no such local snapshot. The caller polls the future.
     */
    CompletableFuture<Optional<RestoredEpoch>> restoreSnapshot(RestoreRequest request);

    /**
     * Reports that ABORT is the verified outcome of an announcement of this cluster's successor. The service signs that,
     * collects a majority, posts the certificate and reposts refused checkpoints. Repeated while the registry still
     * lists the announcement as pending.
     */
    void certifyAbort(long announcementId);

    /** Makes it durable that {@code generation} has taken over, so that the status reports it after a restart. */
    void saveSuccessor(int generation);

    /** Returns the last mark that was saved, also by an earlier process, or {@link OutputMark#NONE}. */
    OutputMark getOutputMark();

    /** Replaces the saved mark soon. */
    void saveOutputMark(OutputMark mark);

    /** Writes {@code text} to a new file in the evidence directory. {@code name} is a valid file name. */
    void saveEvidence(String name, String text);

    /** Returns the latest progress, without allocating. Called in every duty cycle. */
    SnapshotStatus getStatus();

    /** Returns the highest number of signatures that differ from their epoch's most signed checkpoint, after the last certified epoch. */
    int getMinorityVoteCount();

    /** Returns whether the volume held the evidence of a divergence when this process started. */
    boolean hasDivergenceEvidence();

    /** Returns whether the volume has room for a snapshot, and has had no I/O error since the last one. */
    boolean canSaveSnapshot();

    /** Returns whether the volume has had an I/O error, and has saved no snapshot since. */
    boolean isVolumeFailing();

    /** Describes the registered checkpoints that this operator did not compute, and a recent I/O error. */
    List<String> listCheckpointAlarms();
}
