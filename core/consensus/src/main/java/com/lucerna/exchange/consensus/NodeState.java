package com.lucerna.exchange.consensus;

import com.lucerna.exchange.liveness.FailureDetector;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The term, vote, role, commit index and time that election, replication and recovery share. A change that would break
 * one of Raft's invariants throws {@link IllegalStateException} before it reaches the log.
 */
final class NodeState {
    private static final int ELECTION_TIMEOUTS_PER_FAILOVER = 4;
    private static final int ELECTION_TIMEOUTS_PER_ABSTENTION = 3;

    final RaftConfig config;
    final RaftLog log;
    final RaftListener listener;
    final Branches branches;
    final long incarnation;
    final FailureDetector detector;
    final long heartbeatIntervalNs;

    private final long maxTimeStepNs;

    private final NanoClock clock;
    private long lastClockNs;
    private long nowNs;

    private RaftRole role = RaftRole.FOLLOWER;
    private long term;
    private int votedFor;
    private int leaderId = RaftNode.NO_NODE;
    private long commitIndex;

    /** The last entry whose outputs a witness has reported as released. */
    private LogPosition witnessedPosition = LogPosition.ZERO;

    private boolean isRecovered;

    private boolean isLeaderConnected;
    private String leaderChangeReason = "this operator started";
    private @Nullable String transferReason;
    private long abstentionEndNs;
    private long leaderContactNs;
    private int activeVoterMask;

    /** The last majority that a leader was in contact with, less the nodes that have failed since. */
    private int lastMajorityMask;

    private long majorityContactNs;
    private long leaderUnblockedNs;

    /** Whether this node's stalled disk blocked a leader, and none has had a majority without this node since. */
    private boolean hasBlockedLeader;

    NodeState(RaftConfig config, RaftLog log, RaftListener listener, NanoClock clock, long incarnation) {
        this.config = config;
        this.log = log;
        this.listener = listener;
        branches = new Branches(this, log, listener.tracksBranches());
        this.clock = clock;
        this.incarnation = incarnation;
        detector = new FailureDetector(config.electionTimeout().toNanos(), nowNs);
        heartbeatIntervalNs = detector.getHeartbeatIntervalNs();
        maxTimeStepNs = getElectionTimeoutNs() / 4;
        lastClockNs = clock.nanoTime();
        commitIndex = log.getBaseIndex();
        term = log.getCurrentTerm();
        votedFor = log.getVotedFor();
        // Entries and the term are synced independently, so the entries can be ahead after a crash.
        long lastEntryTerm = getLastPosition().term();
        if (lastEntryTerm > term) {
            saveTermAndVote(lastEntryTerm, RaftNode.NO_NODE);
        }
    }

    /** Advances time by at most a quarter of the configured timeout: a pause of this process is no evidence against its peers. */
    void updateTime() {
        long clockNs = clock.nanoTime();
        nowNs += Math.clamp(clockNs - lastClockNs, 0, maxTimeStepNs);
        lastClockNs = clockNs;
    }

    long getNowNs() {
        return nowNs;
    }

    long getElectionTimeoutNs() {
        return detector.getTimeoutNs();
    }

    RaftRole getRole() {
        return role;
    }

    boolean isLeader() {
        return role == RaftRole.LEADER;
    }

    long getTerm() {
        return term;
    }

    int getVotedFor() {
        return votedFor;
    }

    int getLeaderId() {
        return leaderId;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    boolean isRecovered() {
        return isRecovered;
    }

    void markRecovered() {
        isRecovered = true;
    }

    boolean isMajority(int nodeMask) {
        return Integer.bitCount(nodeMask) >= config.getMajority();
    }

    LogPosition getLastPosition() {
        return new LogPosition(log.getTerm(log.getLastIndex()), log.getLastIndex());
    }

    LogSummary summarizeLog() {
        return new LogSummary(getLastPosition(), branches.getAncestry());
    }

    /** Returns the highest index up to {@code limitIndex} whose term is at most {@code maxTerm}, or the base index. */
    long findLastIndexAtOrBelowTerm(long limitIndex, long maxTerm) {
        long low = log.getBaseIndex();
        long high = Math.min(limitIndex, log.getLastIndex());
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (log.getTerm(middle) <= maxTerm) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Adopts a higher term as a follower without a leader (§5.1); does nothing for any other term. */
    void observeTerm(long observedTerm) {
        if (observedTerm > term) {
            enterTerm(observedTerm, RaftNode.NO_NODE, RaftRole.FOLLOWER);
        }
    }

    void enterTerm(long newTerm, int newVotedFor, RaftRole newRole) {
        saveTermAndVote(newTerm, newVotedFor);
        recordElectionStart();
        role = newRole;
        leaderId = RaftNode.NO_NODE;
        listener.onRoleChange(role, term, leaderId);
    }

    /** Gives this term's vote to {@code nodeId} unless it is already used. */
    void useVote(int nodeId) {
        if (votedFor == RaftNode.NO_NODE) {
            saveTermAndVote(term, nodeId);
        }
    }

    private void saveTermAndVote(long newTerm, int newVotedFor) {
        if (newTerm < term || (newTerm == term && votedFor != RaftNode.NO_NODE && newVotedFor != votedFor)) {
            throw createViolation("the term or the vote goes back: newTerm=" + newTerm + " newVotedFor=" + newVotedFor);
        }
        term = newTerm;
        votedFor = newVotedFor;
        log.saveTermAndVote(newTerm, newVotedFor);
    }

    void setRole(RaftRole newRole, int newLeaderId) {
        if (newRole != role || newLeaderId != leaderId) {
            recordElectionStart();
            role = newRole;
            leaderId = newLeaderId;
            listener.onRoleChange(role, term, leaderId);
        }
    }

    /** Records that {@code contactedLeaderId} leads the current term and is in contact with {@code voterMask}. */
    void recordLeaderContact(int contactedLeaderId, int voterMask) {
        if (leaderId != RaftNode.NO_NODE && leaderId != contactedLeaderId) {
            throw createViolation("two leaders in one term: leaderId=" + leaderId + " peerId=" + contactedLeaderId);
        }
        if (leaderId == RaftNode.NO_NODE) {
            detector.restartSilence(nowNs);
            if (activeVoterMask != 0) {
                detector.recordFailure(nowNs);
            }
        } else if (!isLeader()) {
            detector.recordContact(nowNs);
        }
        if (leaderId == RaftNode.NO_NODE || isMajority(voterMask)) {
            leaderUnblockedNs = nowNs;
        }
        setRole(contactedLeaderId == config.nodeId() ? RaftRole.LEADER : RaftRole.FOLLOWER, contactedLeaderId);
        isLeaderConnected = true;
        leaderContactNs = nowNs;
        activeVoterMask = voterMask;
        hasBlockedLeader &= !hasLeaderWithMajorityExcluding(config.nodeId());
        if (isMajority(voterMask)) {
            lastMajorityMask = voterMask;
            majorityContactNs = nowNs;
        }
    }

    /** {@code reason} continues the sentence "leader id=N". The first one after a contact is kept. */
    void recordLeaderLoss(String reason) {
        if (isLeaderConnected) {
            leaderChangeReason = "leader id=" + leaderId + " " + reason;
        }
        isLeaderConnected = false;
        transferReason = null;
    }

    /** Names the reason for the next term, which this leader has asked its successor to begin. */
    void setTransferReason(@Nullable String reason) {
        transferReason = reason;
    }

    private void recordElectionStart() {
        if (transferReason != null) {
            abstentionEndNs = nowNs + ELECTION_TIMEOUTS_PER_ABSTENTION * detector.getBaseTimeoutNs();
            recordLeaderLoss(transferReason);
        } else if (hasLiveLeader()) {
            recordLeaderLoss("was succeeded while in contact with this operator");
        } else {
            recordLeaderLoss("was silent for silenceMs=" + TimeUnit.NANOSECONDS.toMillis(nowNs - leaderContactNs));
        }
    }

    /** Returns whether this node has just handed over. With the longest log, it would win the election again. */
    boolean isAbstaining() {
        return nowNs < abstentionEndNs;
    }

    String getLeaderChangeReason() {
        return leaderChangeReason;
    }

    boolean isFollowing(int peerId) {
        return isLeaderConnected && leaderId == peerId;
    }

    /** The limit is below the election timeout, so that the first pre-vote after a leader's failure is granted. */
    boolean hasLiveLeader() {
        return isLeader() || (isLeaderConnected && nowNs - leaderContactNs < detector.getSilenceTimeoutNs() * 7 / 10);
    }

    /** Returns whether stalled disks leave this follower's leader no majority. One that hears none steps down sooner. */
    boolean isLeaderBlocked() {
        return !isLeader() && hasLiveLeader() && nowNs - leaderUnblockedNs > 2 * getElectionTimeoutNs();
    }

    /** Call it before the election that replaces a blocked leader. */
    void recordBlockedLeader() {
        hasBlockedLeader = (activeVoterMask & (1 << config.nodeId())) == 0;
        recordLeaderLoss("was blocked by a stalled disk");
    }

    /** Returns whether the previous leader needed this node's stalled disk, as a successor probably would again. */
    boolean hasBlockedLeader() {
        return hasBlockedLeader;
    }

    boolean hasLeaderWithMajorityExcluding(int nodeId) {
        return hasLiveLeader() && leaderId != nodeId && isMajority(activeVoterMask & ~(1 << nodeId));
    }

    void recordPeerFailure(int peerId) {
        lastMajorityMask &= ~(1 << peerId);
    }

    /** Returns whether a majority without the failed nodes had a leader so recently that it should soon have the next. */
    boolean isLeaderExpected() {
        return isMajority(lastMajorityMask)
                && nowNs - majorityContactNs < ELECTION_TIMEOUTS_PER_FAILOVER * getElectionTimeoutNs();
    }

    void advanceCommitIndex(long index) {
        if (index > log.getLastIndex()) {
            throw createViolation("the commit index passes the log: index=" + index);
        }
        commitIndex = Math.max(commitIndex, index);
    }

    void truncateLog(long firstRemovedIndex) {
        checkTruncation(firstRemovedIndex);
        log.truncateSuffix(firstRemovedIndex);
        boolean wasCommitted = firstRemovedIndex <= commitIndex;
        commitIndex = Math.min(commitIndex, firstRemovedIndex - 1);
        listener.onLogTruncated(firstRemovedIndex, wasCommitted);
    }

    void resetLog(long index, long entryTerm) {
        if (index < commitIndex) {
            throw createViolation("a log reset lowers the commit index: index=" + index);
        }
        // The snapshot covers the committed entries, and a full disk needs their space for the reset.
        log.prunePrefix(Math.min(commitIndex, log.getDurableIndex()));
        log.reset(index, entryTerm);
        commitIndex = index;
    }

    LogPosition getWitnessedPosition() {
        return witnessedPosition;
    }

    void recordWitnessedPosition(LogPosition position) {
        witnessedPosition = witnessedPosition.max(position);
    }

    /**
     * A committed entry is lost only if a disk rolled back before any witness saw it. The recovery of that disk uses up
     * a term without a leader, so the leader of the entry's term or of the next one never replaces it.
     */
    private void checkTruncation(long firstRemovedIndex) {
        if (firstRemovedIndex > commitIndex) {
            return;
        }
        long witnessedIndex = witnessedPosition.index();
        boolean isWitnessed = firstRemovedIndex <= witnessedIndex
                && witnessedIndex <= log.getLastIndex()
                && log.getTerm(witnessedIndex) == witnessedPosition.term();
        if (isWitnessed || term <= log.getTerm(commitIndex) + 1) {
            throw createViolation("a committed entry is truncated: firstRemovedIndex=" + firstRemovedIndex
                    + " witnessedIndex=" + witnessedIndex);
        }
    }

    private IllegalStateException createViolation(String description) {
        return new IllegalStateException(
                "Raft invariant violated, " + description + " nodeId=" + config.nodeId() + " term=" + term
                        + " votedFor=" + votedFor + " commitIndex=" + commitIndex + " lastIndex=" + log.getLastIndex());
    }
}
