package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Has a gateway witness each epoch end and handoff entry. A rollback can lose a committed entry that no gateway knows of,
 * so a snapshot, an ABORT certificate and the export of COMMIT wait for {@link ControlEntries#isWitnessed}. A snapshot
 * also goes ahead once a peer has such a witness, or every operator holds the entry, so it does not depend on gateways.
 */
public final class CommitWitnesses {
    private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private record Entry(long term, long index) {
        static final Entry NONE = new Entry(0, 0);

        Entry selectLater(Entry other) {
            return term > other.term || (term == other.term && index >= other.index) ? this : other;
        }
    }

    private final int operatorId;
    private final RaftNode raft;
    private final RaftLog log;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final GatewayHashChecker gatewayHashChecker;

    /** The last committed entry on the disk of each peer. */
    private final Entry[] peerEntries;

    private Entry witnessedEntry = Entry.NONE;
    private Entry peerWitnessedEntry = Entry.NONE;
    private boolean isWaiting;
    private long waitStartNs;
    private long sentIndex;
    private long sentNs;

    public CommitWitnesses(OperatorSpec spec, RaftNode raft, RaftLog log, Replica replica) {
        operatorId = spec.operatorId();
        peerEntries = new Entry[spec.getOperatorCount()];
        Arrays.fill(peerEntries, Entry.NONE);
        this.raft = raft;
        this.log = log;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        gatewayHashChecker = replica.getGatewayHashChecker();
    }

    /** Returns the index of a committed entry of the current term that the gateways must be told of now, or 0. */
    public long pollNoticeIndex(long nowNs) {
        long controlIndex = controlEntries.getLastControlIndex();
        if (controlEntries.hasWaitingSnapshot()) {
            controlEntries.saveSnapshotThrough(findIndexSafeWithoutGateway());
        }
        long commitIndex = controlEntries.isWitnessed(controlIndex) ? 0 : getNoticeIndex();
        if (commitIndex == 0) {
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
        return isDue ? commitIndex : 0;
    }

    /** Returns the commit index if a gateway may witness it, or 0. */
    public long getNoticeIndex() {
        return raft.hasLiveLeader() && isOfCurrentTerm(raft.getCommitIndex()) ? raft.getCommitIndex() : 0;
    }

    /** Returns the gateways that the submitted entries exclude. Their confirmations must not count. */
    public Set<Integer> getExcludedGateways() {
        return replica.getSubmittedState().getExcludedGateways();
    }

    public void addAlarms(List<String> alarms, long nowNs) {
        if (raft.getLeaderId() == operatorId) {
            getExcludedGateways()
                    .forEach(
                            index -> alarms.add(
                                    Deployment.getGatewayName(index)
                                            + " was silent and is no witness. It serves again once it and half of all gateways reach the leader."));
        }
        if (isWaiting && controlEntries.hasWaitingSnapshot() && nowNs - waitStartNs > ALARM_DELAY_NS) {
            alarms.add("The checkpoint waits until a gateway is reachable or every operator has the epoch's end.");
        }
    }

    public void encodeEntries(PeerStatusEncoder status) {
        long heldIndex = getHeldIndex();
        status.heldTerm(heldIndex < log.getBaseIndex() ? 0 : log.getTerm(heldIndex))
                .heldIndex(heldIndex)
                .witnessedTerm(witnessedEntry.term())
                .witnessedIndex(witnessedEntry.index());
    }

    public void recordPeerEntries(int peerId, PeerStatusDecoder status) {
        peerEntries[peerId] = new Entry(status.heldTerm(), status.heldIndex());
        peerWitnessedEntry = peerWitnessedEntry.selectLater(new Entry(status.witnessedTerm(), status.witnessedIndex()));
    }

    /** Returns the index of the last committed entry on this operator's disk. */
    public long getHeldIndex() {
        return Math.min(raft.getCommitIndex(), log.getDurableIndex());
    }

    private long findIndexSafeWithoutGateway() {
        long indexOnAllDisks = getHeldIndex();
        for (int peerId = 0; peerId < peerEntries.length; peerId++) {
            if (peerId != operatorId) {
                indexOnAllDisks = Math.min(indexOnAllDisks, findCommonIndex(peerEntries[peerId]));
            }
        }
        return Math.max(indexOnAllDisks, findCommonIndex(peerWitnessedEntry));
    }

    /** Returns an index through which the committed log equals any log that has {@code entry}, or 0. */
    private long findCommonIndex(Entry entry) {
        long index = Math.min(entry.index(), raft.getCommitIndex());
        return index >= log.getBaseIndex() && log.getTerm(index) == entry.term() ? index : 0;
    }

    /** Handles a connecting shard's report of the output hash of the last results that it released. */
    public void onReleasedHash(long entryTerm, long entryIndex, long hashPrefix) {
        gatewayHashChecker.recordHash(entryTerm, entryIndex, hashPrefix);
    }

    /** Handles a shard's report of the cluster that it follows. */
    public void onSuccessorClaim(int activeGeneration) {
        controlEntries.recordSuccessorClaim(activeGeneration);
    }

    /** Handles a witness's report of the latest entry of this cluster that it knows. */
    public void onWitnessReply(long entryTerm, long entryIndex) {
        long index = Math.min(entryIndex, raft.getCommitIndex());
        if (entryTerm == raft.getTerm() && isOfCurrentTerm(index)) {
            isWaiting = false;
            // An entry that is not submitted yet may exclude that gateway.
            witnessedEntry = witnessedEntry.selectLater(
                    new Entry(entryTerm, Math.min(index, replica.getProgress().getSubmittedIndex())));
            controlEntries.markWitnessed(index);
        }
    }

    /** Only an entry that was committed in its own term is in every log that is at least as up to date (Raft §5.4.2). */
    private boolean isOfCurrentTerm(long committedIndex) {
        return committedIndex >= log.getBaseIndex() && log.getTerm(committedIndex) == raft.getTerm();
    }
}
