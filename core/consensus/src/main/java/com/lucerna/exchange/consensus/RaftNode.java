package com.lucerna.exchange.consensus;

import java.util.Optional;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * One Raft node without I/O or threads, created by {@code new RaftCore(config, log, transport, listener, nanoClock,
 * random)}. If the application starts from a snapshot, it calls {@link #onSnapshotInstalled} first.
 *
 * <p>A duty cycle is: deliver messages, {@link #propose}, {@link #poll}, flush the links, then read the entries up to
 * {@link #getCommitIndex} with a {@link LogReader} of the log. The application reads and prunes the log directly and
 * changes it in no other way.
 */
public interface RaftNode {
    int NO_NODE = -1;
    int DEFAULT_CATCH_UP_TIMEOUTS = 7;

    /**
     * The distance of a recovery query's term from the highest one that its first round found. Every earlier query's term is known
     * to all peers or to all witnesses, and a later election adds 1, or up to 2^32 if it begins a branch, so this exceeds any term with a forgotten vote.
     */
    long QUERY_TERM_STEP = 1L << 40;

    /** Returned by {@link #propose} if the entry was not appended. */
    long NOT_APPENDED = -1;

    /** Every message starts with the SBE header (uint8 blockLength, templateId, schemaId, version) with this id. */
    int SCHEMA_ID = 9;

    /**
     * Handles a message from an authenticated peer.
     *
     * @throws MalformedMessageException if it is malformed; the caller closes the link
     */
    void onMessage(int peerId, DirectBuffer buffer, int offset, int length);

    /** Reports that messages to {@code peerId} can be sent again, so that retransmission starts at once. */
    void onLinkOpened(int peerId);

    /** Reports a closed link. If the peer is the leader, a pre-vote starts without the election timeout. */
    void onLinkClosed(int peerId);

    /**
     * Runs timers, observes the log's durable index, and sends new entries and acknowledgments. Call it in every duty
     * cycle: after messages, proposals and syncs, and at least every few milliseconds. Returns the amount of work done.
     */
    int poll();

    /**
     * Appends an application entry in the current term and returns its index. Returns {@link #NOT_APPENDED} unless
     * {@link #canPropose()}, or if the log is full.
     */
    long propose(DirectBuffer payload, int offset, int length);

    /** As {@link #propose}, for an {@link EntryType#ANNOTATION}, which a transfer of leadership refuses only once the successor campaigns. */
    long appendAnnotation(DirectBuffer payload);

    /** Returns whether this node leads, has a {@link #getTermStartIndex} and is not transferring leadership. */
    boolean canPropose();

    /** Returns the index of the last entry in this node's log, durable or not. */
    long getLastIndex();

    /** Returns the highest index known to be durable on a majority. It may exceed this node's durable index. */
    long getCommitIndex();

    /**
     * Returns the highest index known to be in a majority's logs in its own term, durable or not; at least the commit
     * index. Every later leader has those entries, unless a node of that majority crashes before its sync. The index
     * falls back to the commit index in a new term.
     */
    long getReplicatedIndex();

    RaftRole getRole();

    long getTerm();

    /** Returns the leader of the current term, or {@link #NO_NODE}. */
    int getLeaderId();

    /** Returns why the last leadership ended, as far as this node knows. */
    String getLeaderChangeReason();

    /** Returns whether this node leads, or has heard the leader within the election timeout. */
    boolean hasLiveLeader();

    /** Returns the present election timeout, which exceeds the configured one on long round trips and after late messages. */
    long getElectionTimeoutNs();

    /** Takes the longest round trip to a peer, without queueing delays. */
    void setRoundTripNs(long roundTripNs);

    /**
     * Returns the index of the leader's TERM_START entry, or {@code Long.MAX_VALUE} if this node has appended none. In a new branch it is that
     * of a second one, which follows the confirmation. The application must release nothing in this term before it is committed.
     */
    long getTermStartIndex();

    /** On the leader, returns the highest index known to be durable on {@code peerId}; otherwise 0. */
    long getMatchIndex(int peerId);

    /** On the leader, returns whether the latest incarnation of {@code peerId} has reported that it is recovered. */
    boolean isVoter(int peerId);

    /** On the leader, returns whether {@code peerId} is a voter whose disk is not stalled or full. */
    boolean isSyncingVoter(int peerId);

    /**
     * On the leader, sends only heartbeats to {@code peerId} while it is no voter and its log ends before
     * {@code minIndex}, because it is about to install a later snapshot. 0 or a new term ends that.
     */
    void deferCatchUp(int peerId, long minIndex);

    /** Returns the random id of this start of the node. */
    long getIncarnation();

    RecoveryState getRecoveryState();

    /** Until this is true the application must not sign, report output hashes or answer clients. */
    default boolean isRecovered() {
        return getRecoveryState() == RecoveryState.RECOVERED;
    }

    /**
     * Handles a witness's answer to {@link RaftListener#onWitnessQuery}. Also call it whenever a witness reports an
     * adopted term above {@link #getTerm()}, because that witness ignores the leaders of lower terms.
     *
     * @param watermarkTerm the term of the entry at {@code watermarkIndex}, the highest whose outputs it has released
     * @param hasRecord false if the witness remembers nothing of any cluster: it is new, or has lost its disk
     */
    void onWitnessReport(int witnessId, long adoptedTerm, long watermarkTerm, long watermarkIndex, boolean hasRecord);

    MissingEvidence getMissingEvidence();

    /** Lets the present recovery end without those of these servers that it waits for. */
    void declareLost(Set<Integer> peerIds, Set<Integer> witnessIds);

    /** Returns whether a witness has reported an entry that this node's log lacks. */
    boolean isBehindWitnesses();

    /** Returns the fork that running nodes have shown this one. No recovery query ends meanwhile, and neither side overwrites the other. */
    Optional<Fork> findFork();

    /**
     * Returns 0, or, if the leader has pruned entries that this node lacks, the lowest index of a snapshot that lets
     * it continue. The application fetches one and calls {@link #onSnapshotInstalled}.
     */
    long getRequiredSnapshotIndex();

    /**
     * Reports a durable snapshot of committed state. The commit index rises to {@code index}, and the log is reset
     * unless it holds that entry or is committed that far.
     *
     * <p>If a rollback lost that entry before any witness saw it, the log continues with the leader's entries after
     * {@code index} all the same. The application must notice entries that do not follow its state.
     */
    void onSnapshotInstalled(long index, long term);

    /**
     * On the leader, stops proposals and hands over to {@code peerId} or, for {@link #NO_NODE}, to the most up-to-date
     * voter. It campaigns once it has every entry, or gets them too slowly. Proposals resume a timeout later.
     *
     * @param reason continues the sentence "leader id=N", for {@link #getLeaderChangeReason()}
     * @param maxCatchUpTimeouts the election timeouts within which the successor must be on course to get every entry. With 0 it
     *     campaigns as soon as it can win
     */
    void transferLeadership(int peerId, String reason, int maxCatchUpTimeouts);

    default void transferLeadership(int peerId, String reason) {
        transferLeadership(peerId, reason, DEFAULT_CATCH_UP_TIMEOUTS);
    }

    /** While false, the node gives up leadership and starts no election. It still replicates and votes. */
    void setElectable(boolean isElectable);

    /** Records whether {@code peerId} would campaign as a successor. A transfer to {@link #NO_NODE} prefers one that would. */
    void setPeerElectable(int peerId, boolean isElectable);
}
