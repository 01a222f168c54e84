package com.lucerna.exchange.consensus;

/** What the leader knows about one follower in the current term. */
final class FollowerProgress {
    static final long UNKNOWN_INCARNATION = 0;

    final int nodeId;
    final LogReader reader;
    final InFlightWindow window;
    final SyncProgress sync = new SyncProgress();

    /** Replies echo it. Only a running incarnation can learn a new value, so older ones' replies are discarded. */
    int streamId;

    /** While probing, only empty requests are sent, until the follower confirms the entry before nextIndex. */
    boolean isProbing;

    long nextIndex;

    /** The highest index that the present incarnation has reported as matching and durable. */
    long matchIndex;

    /** The latest confirmed branch that the present incarnation has synced. It counts toward a commit only with the leader's. */
    long storedBranchId;

    long incarnation;
    boolean isVoter;

    /** False if its snapshot lies beyond the leader's log, or it has not accepted the leader's ancestry. Check-quorum does not count such a follower. */
    boolean canFollow;

    /** The index of the present incarnation's REJOIN entry, or 0. */
    long rejoinIndex;

    /** See {@link RaftNode#deferCatchUp}. */
    long deferredIndex;

    /** See {@link RaftNode#setPeerElectable}. */
    boolean isElectable = true;

    long nextGrantNs;
    long nextAncestryNs;
    long lastReplyNs;
    long nextHeartbeatNs;
    long nextControlHeartbeatNs;
    int unansweredHeartbeatCount;
    long sentCommitIndex;
    long sentDurableIndex;

    FollowerProgress(int nodeId, LogReader reader, int maxInFlightBytes) {
        this.nodeId = nodeId;
        this.reader = reader;
        window = new InFlightWindow(maxInFlightBytes);
    }

    void forgetIncarnation() {
        incarnation = UNKNOWN_INCARNATION;
        isVoter = false;
        matchIndex = 0;
        storedBranchId = 0;
        rejoinIndex = 0;
    }

    void startProbing(long newNextIndex) {
        streamId++;
        isProbing = true;
        nextIndex = newNextIndex;
        sentCommitIndex = 0;
        sentDurableIndex = 0;
        unansweredHeartbeatCount = 0;
        window.clear();
    }

    boolean isBetterSuccessorThan(FollowerProgress other) {
        return isElectable == other.isElectable ? matchIndex > other.matchIndex : isElectable;
    }

    boolean needsRejoinEntry() {
        return incarnation != UNKNOWN_INCARNATION && !isVoter && rejoinIndex == 0;
    }
}
