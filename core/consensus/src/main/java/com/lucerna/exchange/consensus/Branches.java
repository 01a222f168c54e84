package com.lucerna.exchange.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Tracks which branches this node's log descends from, because terms cannot order two histories that a rollback has forked
 * (journal/branch-ids.md).
 *
 * <p>A branch is a run of terms that differ only in their low bits, and its id is their high bits. A candidate that does not continue the
 * branch of its last entry draws a random id, as after every recovery query. So forked histories share no term, and each entry and
 * watermark names its branch. A branch is confirmed once its first entry is safe from a rollback, and releases nothing before a majority
 * has stored that fact.
 */
final class Branches {
    private static final int ELECTION_BITS = 8;

    /** Two forked histories draw the same id with a probability of at most 2^-24. */
    private static final int ID_RANGE = 1 << 24;

    /** Only the latest unconfirmed branches are listed, which bounds a message after any number of failed recoveries. */
    private static final int MAX_UNCONFIRMED_COUNT = 64;

    static final int MAX_ANCESTRY_COUNT = RaftLog.MAX_BRANCH_COUNT + MAX_UNCONFIRMED_COUNT;

    private final NodeState state;
    private final RaftLog log;
    private final boolean isTracking;

    /** The latest term whose leader has shown that its log contains this node's confirmed branch. */
    private long acceptedTerm;

    private long durableId;

    Branches(NodeState state, RaftLog log, boolean isTracking) {
        this.state = state;
        this.log = log;
        this.isTracking = isTracking;
        durableId = getStoredId();
    }

    static long getBranchId(long term) {
        return term >>> ELECTION_BITS;
    }

    boolean isTracking() {
        return isTracking;
    }

    long chooseElectionTerm(RandomGenerator random) {
        long nextTerm = state.getTerm() + 1;
        return !isTracking
                        || getBranchId(nextTerm)
                                == getBranchId(state.getLastPosition().term())
                ? nextTerm
                : Math.multiplyExact(getBranchId(nextTerm) + 1 + random.nextInt(ID_RANGE), 1L << ELECTION_BITS);
    }

    /** Returns the last branch of the stored list, or 0. */
    long getStoredId() {
        List<Long> storedIds = log.getConfirmedBranches();
        return !isTracking || storedIds.isEmpty() ? 0 : storedIds.getLast();
    }

    /** Returns a {@link #getStoredId} that survives a power loss. */
    long getDurableId() {
        if (durableId != getStoredId() && log.isStateDurable()) {
            durableId = getStoredId();
        }
        return durableId;
    }

    /** A snapshot that is later than the stored list confirms its own branch, because it too waits until its entry is safe. */
    private long getConfirmedId() {
        return getStoredId() == 0 ? 0 : Math.max(getStoredId(), getBranchIdAt(log.getBaseIndex()));
    }

    long getBranchIdAt(long index) {
        return getBranchId(log.getTerm(index));
    }

    /** The stored list describes the pruned prefix, and the entries' terms the rest. */
    Ancestry getAncestry() {
        if (!isTracking) {
            return Ancestry.UNTRACKED;
        }
        List<Long> storedIds = log.getConfirmedBranches();
        long baseId = getBranchIdAt(log.getBaseIndex());
        List<Long> descendingIds = new ArrayList<>();
        for (long index = log.getLastIndex(), branchId = Long.MAX_VALUE; branchId > baseId; ) {
            branchId = getBranchIdAt(index);
            if (descendingIds.size() < MAX_UNCONFIRMED_COUNT - 1
                    || branchId == baseId
                    || storedIds.contains(branchId)) {
                descendingIds.add(branchId);
            }
            index = state.findLastIndexAtOrBelowTerm(index, (branchId << ELECTION_BITS) - 1);
        }
        storedIds.reversed().stream().filter(branchId -> branchId < baseId).forEach(descendingIds::add);
        return new Ancestry(getConfirmedId(), List.copyOf(descendingIds.reversed()));
    }

    /** Returns whether entries of the current term may be released without a further confirmation. */
    boolean isTermConfirmed() {
        return !isTracking || getStoredId() == getBranchId(state.getTerm());
    }

    /** Stores the branches of {@code ancestry} through {@code branchId}, which must be confirmed and in this log. */
    void confirmBranch(long branchId, Ancestry ancestry) {
        if (branchId > getStoredId()) {
            List<Long> confirmedIds =
                    ancestry.branchIds().stream().filter(id -> id <= branchId).toList();
            int count = confirmedIds.size();
            log.saveConfirmedBranches(confirmedIds.subList(Math.max(0, count - RaftLog.MAX_BRANCH_COUNT), count));
        }
    }

    /** Lets the leader of the current term change this log if {@code leaderAncestry} keeps the confirmed branch, and returns whether it does. */
    boolean tryAcceptLeader(Ancestry leaderAncestry) {
        if (leaderAncestry.containsBranch(getConfirmedId())) {
            acceptedTerm = state.getTerm();
        }
        return isLeaderAccepted();
    }

    /** Every leader of a branch descends from its first entry, so it needs to show no ancestry. */
    boolean isLeaderAccepted() {
        if (acceptedTerm == state.getTerm()) {
            return true;
        }
        long confirmedId = getConfirmedId();
        return confirmedId == 0 || confirmedId == getBranchId(state.getTerm());
    }
}
