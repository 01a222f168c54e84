package com.lucerna.exchange.consensus;

import java.util.Set;

/** Events of a {@link RaftNode}. A callback may call the node's getters, but no method that changes it. */
public interface RaftListener {
    /** Reports a change of role, term or known leader ({@link RaftNode#NO_NODE} if none is known). */
    default void onRoleChange(RaftRole role, long term, int leaderId) {}

    /** Returns whether this node compares ancestry before terms. It is called once, and all nodes of a cluster must give the same answer. */
    default boolean tracksBranches() {
        return true;
    }

    /** Returns the term of a recovery query, whose first round found {@code highestTerm}. */
    default long chooseQueryTerm(long highestTerm, boolean isPeerMissing) {
        return Math.addExact(highestTerm, RaftNode.QUERY_TERM_STEP);
    }

    /**
     * Asks every connected witness to sync this committed entry, and to report its watermark to {@link RaftNode#onWitnessReport}. Repeated
     * until the leader has confirmed the entry's branch.
     */
    default void onWitnessRequired(long term, long index) {}

    /**
     * Asks every connected witness (gateway shard) to adopt {@code term}, drop unreleased outputs verified in lower
     * terms and report its watermark to {@link RaftNode#onWitnessReport}. Repeated until recovery ends.
     * The term 0 only asks for the report.
     */
    default void onWitnessQuery(long term) {}

    /**
     * Returns the witnesses of which the reports of {@code answeredIds} do not prove that they cover all that they can release.
     * The nodes in {@code nodeMask} have answered the query of {@code term}, and their logs can refute such a proof.
     */
    default Set<Integer> listMissingWitnesses(Set<Integer> answeredIds, long term, int nodeMask) {
        return Set.of();
    }

    /** Returns whether this node may accept a peer that has been replaced, with which it could form a second majority. No recovery ends meanwhile. */
    default boolean isMembershipOutdated() {
        return false;
    }

    /**
     * Reports the end of recovery. {@code isUnconfirmed} means that it did without a server that was declared lost, so a
     * rollback of this disk could have gone undetected; raise an alarm.
     */
    default void onRecovered(boolean isUnconfirmed) {}

    /**
     * Reports that the entries from {@code firstRemovedIndex} were removed. An application that has applied one must
     * rebuild its state from an earlier snapshot. Committed entries are removed, and the commit index moves back, only
     * after another node's disk lost synced writes, and only if no witness released them.
     */
    void onLogTruncated(long firstRemovedIndex, boolean wasCommitted);
}
