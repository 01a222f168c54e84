package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.telemetry.Metrics;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayQueue;

/**
 * The only writer of application entries. A new leader first executes its whole log. From then on it applies what it
 * appends to a projected cluster state, so it knows the position, the epoch and the handoff phase at the end of the log.
 */
public final class LogAppender {
    private static final long NO_TERM = -1;

    private final int generation;
    private final int maxOutstandingCount;
    private final RaftNode raft;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final ExecutionProgress progress;
    private final LogEntry entry = new LogEntry();
    /** The index, the length and the append time of each of the appended entries that are not yet done. */
    private final LongArrayQueue outstanding = new LongArrayQueue();

    private final ExecutionWait executionWait = new ExecutionWait();
    private final Histogram entryBytes;
    private final Histogram verificationNs;
    private long cycleTimeNs;
    private ClusterState projectedState = ClusterState.createGenesis(0, 0);
    private long projectedTerm = NO_TERM;
    private short termTag;
    private long lastAppendedTerm = NO_TERM;
    private long lastAppendedIndex;
    private long rulesRaiseIndex;
    private long lastAppendNs;
    private long outstandingBytes;
    private long doneBytes;
    private long lastProgressNs;
    private long roundTripNs;
    private long lastDoneAppendNs;

    public LogAppender(OperatorSpec spec, RaftNode raft, Replica replica, Metrics metrics) {
        entryBytes = metrics.createHistogram("entry_bytes", "Size of the entries that this leader appends");
        verificationNs =
                metrics.createHistogram("entry_verification_ns", "Time from appending an entry until it is verified");
        this.generation = spec.getGeneration();
        this.maxOutstandingCount = spec.settings().pipelineSlotCount() / 2;
        this.raft = raft;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.progress = replica.getProgress();
    }

    /** Observes changes of leadership and the progress of appended entries. Call it in every duty cycle. */
    public void updateProjection(long nowNs) {
        cycleTimeNs = nowNs;
        if (!replica.isLoaded() || raft.getTerm() != projectedTerm) {
            projectedTerm = NO_TERM;
        }
        if (projectedTerm == NO_TERM && replica.isLoaded() && raft.canPropose()) {
            long ownLastIndex = lastAppendedTerm == raft.getTerm() ? lastAppendedIndex : 0;
            if (progress.getHashedIndex() >= Math.max(raft.getTermStartIndex(), ownLastIndex)) {
                projectedState = replica.getSubmittedState().copy();
                projectedTerm = raft.getTerm();
                termTag = projectedState.getTermHistory().getNextTermTag();
                rulesRaiseIndex = 0;
                outstanding.clear();
                executionWait.reset();
                outstandingBytes = 0;
                lastDoneAppendNs = nowNs - 1;
            }
        }
        if (!outstanding.isEmpty()) {
            long executableIndex = Math.max(raft.getCommitIndex(), progress.getSubmittedIndex());
            executionWait.recordProgress(
                    Math.min(executableIndex, lastAppendedIndex), progress.getHashedIndex(), nowNs);
        }
        // An importing leader must not wait for verification: followers that start from later snapshots report nothing.
        long doneIndex = controlEntries.isActivated() ? progress.getVerifiedIndex() : progress.getHashedIndex();
        if (outstanding.isEmpty() || outstanding.peekLong() <= doneIndex) {
            lastProgressNs = nowNs;
        }
        while (!outstanding.isEmpty() && outstanding.peekLong() <= doneIndex) {
            outstanding.pollLong();
            long length = outstanding.pollLong();
            outstandingBytes -= length;
            doneBytes += length;
            lastDoneAppendNs = outstanding.pollLong();
            verificationNs.recordValue(nowNs - lastDoneAppendNs);
        }
    }

    /** Returns whether this operator leads and knows the state at the end of its log. */
    public boolean isReady() {
        return projectedTerm == raft.getTerm() && raft.canPropose() && replica.isLoaded();
    }

    /** Returns whether it {@link #isReady()} and its cluster is the active one, now and at the end of the log. */
    public boolean isActiveLeader() {
        return isReady()
                && controlEntries.isActivated()
                && !controlEntries.isRetired()
                && !controlEntries.isSuspended()
                && projectedState.getGeneration() == generation;
    }

    /** Returns whether an appended RAISE_RULES awaits its verification. Inputs are encoded for one rules version, so none may wait across it. */
    boolean isRaisingRules() {
        return progress.getVerifiedIndex() < rulesRaiseIndex;
    }

    /** Returns the state after the last appended entry. It is valid while {@link #isReady()}; do not change it. */
    public ClusterState getProjectedState() {
        return projectedState;
    }

    /** Returns whether few enough entries are outstanding that the pipeline can hold all their outputs. */
    public boolean hasCapacity() {
        return getOutstandingCount() < maxOutstandingCount;
    }

    /** Fills in the header that starts at {@code offset} and appends the entry. Returns false if the log is full. */
    public boolean appendEntry(EntryKind kind, long timeMs, MutableDirectBuffer buffer, int offset, int length) {
        LogEntry.putHeader(buffer, offset, kind, generation, projectedState.getPosition() + 1, timeMs);
        LogEntry.putTermTag(buffer, offset, termTag);
        return appendEncodedEntry(buffer, offset, length);
    }

    /** Appends a complete entry, which must take effect. Returns false if the log is full. */
    public boolean appendEncodedEntry(DirectBuffer buffer, int offset, int length) {
        long index = raft.propose(buffer, offset, length);
        if (index == RaftNode.NOT_APPENDED) {
            return false;
        }
        if (!projectedState.applyEntry(entry.wrap(buffer, offset, length))) {
            throw new IllegalStateException("entry kind=" + entry.getKind() + " has no effect on " + projectedState);
        }
        lastAppendedTerm = projectedTerm;
        lastAppendedIndex = index;
        lastAppendNs = cycleTimeNs;
        rulesRaiseIndex = entry.getKind() == EntryKind.RAISE_RULES ? index : rulesRaiseIndex;
        outstanding.addLong(index);
        outstanding.addLong(length);
        outstanding.addLong(cycleTimeNs);
        entryBytes.recordValue(length);
        outstandingBytes += length;
        return true;
    }

    /** Returns the time of the last call of {@link #updateProjection}. */
    long getCycleTimeNs() {
        return cycleTimeNs;
    }

    public long getLastAppendedIndex() {
        return lastAppendedIndex;
    }

    public int getOutstandingCount() {
        return outstanding.size() / 3;
    }

    /** Returns the total size of the appended entries that are done. */
    public long getDoneBytes() {
        return doneBytes;
    }

    public long getOutstandingBytes() {
        return outstandingBytes;
    }

    long getLastAppendAgeNs() {
        return cycleTimeNs - lastAppendNs;
    }

    /** See {@link ExecutionWait}. */
    long getExecutionWaitNs() {
        return executionWait.getWaitNs();
    }

    /** Returns how long ago the last entry that is done was appended, or this operator became ready. */
    long getDoneAgeNs(long nowNs) {
        return nowNs - lastDoneAppendNs;
    }

    /** Returns for how long entries have been outstanding without any of them being done. */
    public long getStallNs(long nowNs) {
        return nowNs - lastProgressNs;
    }

    public void setRoundTripNs(long newRoundTripNs) {
        roundTripNs = newRoundTripNs;
    }

    /** Returns the longest round trip to a peer, for the limits of a handoff. */
    public long getRoundTripNs() {
        return roundTripNs;
    }
}
