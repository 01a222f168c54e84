package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.HandoffPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the claim of a gateway or a later generation's operator that a later cluster is active. Such a claim must retire
 * a cluster that has lost COMMIT to a rollback, but one faulty sender must not retire a healthy cluster.
 */
final class SuccessorClaims {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorClaims.class);
    private static final long NO_TERM = -1;

    /** The poll that is in progress at some moment may have been answered before it, and the next one was not. */
    private static final int FRESH_POLL_COUNT = 2;

    private final RaftNode raft;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final RegistryFeed registry;

    /** The latest term with a known leader, and the registry's poll count when that leader became known. */
    private long leaderTerm = NO_TERM;

    private long leaderTermPollCount;

    /**
     * The latest term during which the registry had no successor. Only a recovery query can lose a committed entry,
     * so until the next one, each leader's log has any COMMIT that exists.
     */
    private long completeTerm = NO_TERM;

    private int suspectedGeneration;
    private long suspicionPollCount;

    SuccessorClaims(RaftNode raft, Replica replica, RegistryFeed registry) {
        this.raft = raft;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.registry = registry;
    }

    /** Call it in every duty cycle, before any entry is appended. */
    void judgeClaims() {
        // The count is read first, so the answers below are at least as recent.
        long pollCount = registry.getPollCount();
        HandoffPlan pending = registry.getPendingAnnouncement();
        int pendingGeneration = pending == null ? 0 : pending.generation();
        controlEntries.observeActiveGeneration(registry.getConfirmedGeneration());
        if (leaderTerm != raft.getTerm() && raft.hasLiveLeader()) {
            leaderTerm = raft.getTerm();
            leaderTermPollCount = pollCount;
        }
        if (pollCount - leaderTermPollCount >= FRESH_POLL_COUNT
                && !controlEntries.isLaterGeneration(pendingGeneration)) {
            completeTerm = leaderTerm;
        }

        int claimedGeneration = controlEntries.pollSuccessorClaim();
        if (claimedGeneration != 0) {
            judgeClaim(claimedGeneration, pendingGeneration, pollCount);
        }
        if (suspectedGeneration != 0 && pollCount - suspicionPollCount >= FRESH_POLL_COUNT) {
            if (suspectedGeneration == pendingGeneration) {
                controlEntries.observeActiveGeneration(suspectedGeneration);
            }
            suspectedGeneration = 0;
        }
        controlEntries.setSuspended(suspectedGeneration != 0);
    }

    /** A query's step starts from the highest term that it found, which can be a few elections behind {@link #completeTerm}. */
    private boolean mayHaveLostCommit() {
        return completeTerm == NO_TERM || raft.getTerm() - completeTerm >= RaftNode.QUERY_TERM_STEP / 2;
    }

    private void judgeClaim(int generation, int pendingGeneration, long pollCount) {
        ClusterState state = replica.getSubmittedState();
        boolean isInLog = state.getPlan().generation() == generation && state.getPhase() != HandoffPhase.ABORTED;
        if (isInLog && state.getPhase() == HandoffPhase.COMMITTED) {
            controlEntries.observeActiveGeneration(generation);
        } else if (mayHaveLostCommit()) {
            if (isInLog || generation == pendingGeneration) {
                controlEntries.observeActiveGeneration(generation);
            } else if (suspectedGeneration == 0) {
                LOG.warn("Taking no orders until the registry says whether generation={} is active", generation);
                suspectedGeneration = generation;
                suspicionPollCount = pollCount;
            }
        }
    }
}
