package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a gateway witness each epoch end and handoff entry. A rollback can lose a committed entry that no gateway knows of,
 * so a snapshot, an ABORT certificate and the export of COMMIT wait for {@link ControlEntries#isWitnessed}.
 */
public final class CommitWitnesses {
    private static final Logger LOG = LoggerFactory.getLogger(CommitWitnesses.class);
    private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Checkpoints must go on without gateways. A handoff need not, since nobody can trade. */
    private static final long SNAPSHOT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final RaftNode raft;
    private final RaftLog log;
    private final ControlEntries controlEntries;

    private boolean isWaiting;
    private boolean hasTimedOut;
    private long waitStartNs;
    private long sentIndex;
    private long sentNs;

    public CommitWitnesses(RaftNode raft, RaftLog log, Replica replica) {
        this.raft = raft;
        this.log = log;
        this.controlEntries = replica.getControlEntries();
    }

    /** Returns the index of a committed entry of the current term that the gateways must be told of now, or 0. */
    public long pollNoticeIndex(long nowNs) {
        long controlIndex = controlEntries.getLastControlIndex();
        long commitIndex = raft.getCommitIndex();
        if (controlEntries.isWitnessed(controlIndex) || !raft.hasLiveLeader() || !isOfCurrentTerm(commitIndex)) {
            isWaiting = false;
            return 0;
        }
        boolean isDue = !isWaiting || sentIndex < controlIndex || nowNs - sentNs >= RESEND_INTERVAL_NS;
        if (isDue) {
            waitStartNs = isWaiting ? waitStartNs : nowNs;
            isWaiting = true;
            sentIndex = commitIndex;
            sentNs = nowNs;
        }
        if (!hasTimedOut && nowNs - waitStartNs > SNAPSHOT_TIMEOUT_NS) {
            hasTimedOut = true;
            LOG.warn(
                    "No gateway witnesses logIndex={}; saving snapshots without witnesses until one answers",
                    controlIndex);
        }
        if (hasTimedOut) {
            controlEntries.saveWaitingSnapshot();
        }
        return isDue ? commitIndex : 0;
    }

    /** Handles a shard's report of the latest entry of this cluster that it knows, and of the cluster that it follows. */
    public void onWitnessReply(long entryTerm, long entryIndex, int activeGeneration) {
        hasTimedOut = false;
        controlEntries.observeActiveGeneration(activeGeneration);
        long index = Math.min(entryIndex, raft.getCommitIndex());
        if (entryTerm == raft.getTerm() && isOfCurrentTerm(index)) {
            isWaiting = false;
            controlEntries.markWitnessed(index);
        }
    }

    /** Only an entry that was committed in its own term is in every log that is at least as up to date (Raft §5.4.2). */
    private boolean isOfCurrentTerm(long committedIndex) {
        return committedIndex >= log.getBaseIndex() && log.getTerm(committedIndex) == raft.getTerm();
    }
}
