package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.AppendReplyDecoder;
import com.lucerna.exchange.consensus.codec.AppendRequestDecoder;
import com.lucerna.exchange.consensus.codec.AppendStatus;
import com.lucerna.exchange.consensus.codec.HeartbeatDecoder;
import com.lucerna.exchange.consensus.codec.HeartbeatReplyDecoder;
import com.lucerna.exchange.consensus.codec.LeaderAncestryDecoder;
import com.lucerna.exchange.consensus.codec.MessageHeaderDecoder;
import com.lucerna.exchange.consensus.codec.PreVoteReplyDecoder;
import com.lucerna.exchange.consensus.codec.RecoveryReplyDecoder;
import com.lucerna.exchange.consensus.codec.RecoveryRequestDecoder;
import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import com.lucerna.exchange.consensus.codec.RejoinGrantDecoder;
import com.lucerna.exchange.consensus.codec.StepDownDecoder;
import com.lucerna.exchange.consensus.codec.VoteReplyDecoder;
import com.lucerna.exchange.consensus.codec.VoteRequestDecoder;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Decodes messages and dispatches them and the calls of {@link RaftNode} to election, replication and recovery. */
public final class RaftCore implements RaftNode {
    /** The first schema version whose leader can show its ancestry. */
    private static final int ANCESTRY_VERSION = 1;

    private final NodeState state;
    private final Outbox outbox;
    private final ForkDetector forks;
    private final Recovery recovery;
    private final Election election;
    private final FollowerReplication follower;
    private final LeaderReplication leader;
    private final LeadershipMonitor monitor;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final AppendRequestDecoder appendRequest = new AppendRequestDecoder();
    private final AppendReplyDecoder appendReply = new AppendReplyDecoder();

    /** {@code random} must be seeded differently at every start, because it supplies the incarnation id. */
    public RaftCore(
            RaftConfig config,
            RaftLog log,
            RaftTransport transport,
            RaftListener listener,
            NanoClock nanoClock,
            RandomGenerator random) {
        state = new NodeState(config, log, listener, nanoClock, random.nextLong(1, Long.MAX_VALUE));
        outbox = new Outbox(state, transport);
        forks = new ForkDetector(state);
        recovery = new Recovery(state, outbox, forks, random);
        follower = new FollowerReplication(state, outbox);
        leader = new LeaderReplication(state, outbox, transport);
        monitor = new LeadershipMonitor(state, outbox, leader);
        election = new Election(state, outbox, recovery, random, () -> {
            monitor.startTerm();
            leader.startTerm();
        });
    }

    @Override
    public void onMessage(int peerId, DirectBuffer buffer, int offset, int length) {
        checkPeer(peerId);
        if (length < MessageHeaderDecoder.ENCODED_LENGTH
                || header.wrap(buffer, offset).schemaId() != SCHEMA_ID) {
            throw new MalformedMessageException("not a Raft message: peerId=" + peerId + " length=" + length);
        }
        state.updateTime();
        switch (header.templateId()) {
            case AppendRequestDecoder.TEMPLATE_ID ->
                onAppendRequest(peerId, wrap(appendRequest, length), offset + length);
            case AppendReplyDecoder.TEMPLATE_ID -> {
                if (!isCurrentTerm(wrap(appendReply, length).term())) {
                    return;
                }
                if (state.isLeader()) {
                    leader.onAppendReply(peerId, appendReply, decodeStoredBranchId(offset + length));
                } else {
                    follower.onReceipt(peerId, appendReply);
                }
            }
            case VoteRequestDecoder.TEMPLATE_ID ->
                onVoteRequest(peerId, wrap(new VoteRequestDecoder(), length), offset + length);
            case VoteReplyDecoder.TEMPLATE_ID -> {
                var reply = wrap(new VoteReplyDecoder(), length);
                if (isCurrentTerm(reply.term()) && MessageFields.decodeFlag(reply.isGrantedRaw())) {
                    election.onVoteGranted(peerId, reply.term());
                }
            }
            case PreVoteReplyDecoder.TEMPLATE_ID -> {
                var reply = wrap(new PreVoteReplyDecoder(), length);
                state.observeTerm(reply.term());
                election.onPreVoteReply(peerId, reply.grantedTerm());
            }
            case HeartbeatDecoder.TEMPLATE_ID -> onHeartbeat(peerId, wrap(new HeartbeatDecoder(), length));
            case HeartbeatReplyDecoder.TEMPLATE_ID -> {
                var reply = wrap(new HeartbeatReplyDecoder(), length);
                if (isCurrentTerm(reply.term()) && state.isLeader()) {
                    leader.onHeartbeatReply(peerId, reply.incarnation());
                }
            }
            case StepDownDecoder.TEMPLATE_ID -> onStepDown(wrap(new StepDownDecoder(), length));
            case RejoinGrantDecoder.TEMPLATE_ID -> onRejoinGrant(peerId, wrap(new RejoinGrantDecoder(), length));
            case RecoveryRequestDecoder.TEMPLATE_ID -> {
                var request = wrap(new RecoveryRequestDecoder(), length);
                recovery.onRequest(peerId, request.term(), request.nonce());
            }
            case RecoveryReplyDecoder.TEMPLATE_ID ->
                onRecoveryReply(peerId, wrap(new RecoveryReplyDecoder(), length), offset + length);
            case LeaderAncestryDecoder.TEMPLATE_ID ->
                onLeaderAncestry(peerId, wrap(new LeaderAncestryDecoder(), length), offset + length);
            default -> throw new MalformedMessageException("unknown Raft message: templateId=" + header.templateId());
        }
    }

    private <D extends MessageDecoderFlyweight> D wrap(D decoder, int length) {
        int blockLength = header.blockLength();
        if (blockLength < decoder.sbeBlockLength() || length < header.encodedLength() + blockLength) {
            throw new MalformedMessageException("truncated Raft message: templateId=" + header.templateId()
                    + " blockLength=" + blockLength + " length=" + length);
        }
        decoder.wrap(header.buffer(), header.offset() + header.encodedLength(), blockLength, header.version());
        return decoder;
    }

    private void checkPeer(int peerId) {
        if (peerId < 0 || peerId >= state.config.nodeCount() || peerId == state.config.nodeId()) {
            throw new IllegalArgumentException("not a peer: peerId=" + peerId + " nodeId=" + state.config.nodeId()
                    + " nodeCount=" + state.config.nodeCount());
        }
    }

    /** Adopts {@code term} if it is higher, and returns whether it is now the current one. */
    private boolean isCurrentTerm(long term) {
        state.observeTerm(term);
        return term == state.getTerm();
    }

    private void onAppendRequest(int peerId, AppendRequestDecoder request, int endOffset) {
        if (!isCurrentTerm(request.term())) {
            outbox.sendAppendReply(peerId, 0, AppendStatus.MISMATCH, 0, 0, 0);
            return;
        }
        if (!state.branches.isLeaderAccepted() && header.version() >= ANCESTRY_VERSION) {
            outbox.sendAppendReply(peerId, request.streamId(), AppendStatus.ANCESTRY_REQUIRED, 0, 0, 0);
            return;
        }
        state.recordLeaderContact(peerId, request.activeVoterMask());
        election.onLeaderContact();
        follower.onAppendRequest(request, request.buffer(), request.limit(), endOffset);
        if (header.version() < ANCESTRY_VERSION) {
            follower.confirmCommittedBranch();
        }
    }

    /** A follower that tracks no branches sends no id, and counts as having stored each. */
    private long decodeStoredBranchId(int endOffset) {
        return endOffset - appendReply.limit() < Long.BYTES
                ? Long.MAX_VALUE
                : appendReply.buffer().getLong(appendReply.limit(), ByteOrder.LITTLE_ENDIAN);
    }

    private void onLeaderAncestry(int peerId, LeaderAncestryDecoder message, int endOffset) {
        Ancestry ancestry = Ancestry.decode(message.buffer(), message.limit(), endOffset);
        forks.recordAncestry(peerId, ancestry);
        if (isCurrentTerm(message.term()) && state.branches.tryAcceptLeader(ancestry)) {
            follower.confirmBranch(message.storedBranchId(), ancestry);
        }
    }

    private void onHeartbeat(int peerId, HeartbeatDecoder heartbeat) {
        if (heartbeat.term() == state.getTerm() && state.isFollowing(peerId)) {
            state.recordLeaderContact(peerId, heartbeat.activeVoterMask());
            election.onLeaderContact();
            outbox.sendHeartbeatReply(peerId);
        }
    }

    private void onVoteRequest(int peerId, VoteRequestDecoder request, int endOffset) {
        var candidateLast = new LogPosition(request.lastTerm(), request.lastIndex());
        var candidate = new LogSummary(candidateLast, Ancestry.decode(request.buffer(), request.limit(), endOffset));
        forks.recordAncestry(peerId, candidate.ancestry());
        if (MessageFields.decodeFlag(request.isPreVoteRaw())) {
            election.onPreVoteRequest(peerId, request.term(), candidate);
        } else {
            // A request of the current term is a late one from the loser of its election.
            boolean isSuccessor = request.term() > state.getTerm()
                    && state.hasLiveLeader()
                    && !state.isLeader()
                    && state.getLeaderId() != peerId;
            state.observeTerm(request.term());
            election.onVoteRequest(peerId, request.term(), candidate);
            if (isSuccessor) {
                election.replaceSuccessorIfBehind(candidateLast);
            }
        }
    }

    private void onStepDown(StepDownDecoder message) {
        if (!isCurrentTerm(message.term())) {
            return;
        }
        if (message.successorId() == state.config.nodeId()) {
            state.recordLeaderLoss("handed over to this operator");
            election.startElection();
        } else {
            election.onLeaderLoss("stepped down");
        }
    }

    private void onRejoinGrant(int peerId, RejoinGrantDecoder grant) {
        if (isCurrentTerm(grant.term()) && grant.incarnation() == state.incarnation && !state.isRecovered()) {
            recovery.onRejoinGranted(peerId);
            follower.requireReply();
        }
    }

    private void onRecoveryReply(int peerId, RecoveryReplyDecoder reply, int endOffset) {
        recovery.onReply(
                peerId,
                reply.term(),
                reply.nonce(),
                MessageFields.decodeRecoveryStatus(reply.statusRaw()) != RecoveryStatus.ANSWERED,
                MessageFields.decodeFlag(reply.isIntactRaw()),
                new LogSummary(
                        new LogPosition(reply.lastTerm(), reply.lastIndex()),
                        Ancestry.decode(reply.buffer(), reply.limit(), endOffset)));
    }

    @Override
    public void onLinkOpened(int peerId) {
        checkPeer(peerId);
        if (state.isLeader()) {
            leader.restartStream(peerId);
        }
    }

    @Override
    public void onLinkClosed(int peerId) {
        checkPeer(peerId);
        state.updateTime();
        state.recordPeerFailure(peerId);
        if (state.isLeader()) {
            leader.restartStream(peerId);
        } else if (peerId == state.getLeaderId()) {
            election.onLeaderLoss("was disconnected");
        }
    }

    @Override
    public int poll() {
        state.updateTime();
        long previousCommitIndex = state.getCommitIndex();
        int workCount = outbox.poll() + recovery.poll();
        if (!state.isLeader()) {
            workCount += follower.poll() + election.poll();
        }
        if (state.isLeader()) {
            state.detector.recordContact(leader.getMajorityContactNs());
            election.onLeaderContact();
            workCount += leader.poll();
            monitor.poll();
        }
        return workCount + (state.getCommitIndex() == previousCommitIndex ? 0 : 1);
    }

    @Override
    public long propose(DirectBuffer payload, int offset, int length) {
        if (length < 0 || length > RaftLog.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "length=" + length + " is outside [0, " + RaftLog.MAX_PAYLOAD_BYTES + "]");
        }
        return canPropose() ? leader.append(EntryType.APPLICATION, payload, offset, length) : NOT_APPENDED;
    }

    @Override
    public long appendAnnotation(DirectBuffer payload) {
        return getTermStartIndex() == Long.MAX_VALUE || monitor.hasNotifiedSuccessor()
                ? NOT_APPENDED
                : leader.append(EntryType.ANNOTATION, payload, 0, payload.capacity());
    }

    @Override
    public boolean canPropose() {
        return getTermStartIndex() != Long.MAX_VALUE && !monitor.isTransferring();
    }

    @Override
    public long getCommitIndex() {
        return state.getCommitIndex();
    }

    @Override
    public long getLastIndex() {
        return state.log.getLastIndex();
    }

    @Override
    public long getReplicatedIndex() {
        return Math.max(state.getCommitIndex(), follower.getReplicatedIndex());
    }

    @Override
    public RaftRole getRole() {
        return state.getRole();
    }

    @Override
    public long getTerm() {
        return state.getTerm();
    }

    @Override
    public int getLeaderId() {
        return state.getLeaderId();
    }

    @Override
    public String getLeaderChangeReason() {
        return state.getLeaderChangeReason();
    }

    @Override
    public boolean hasLiveLeader() {
        return state.hasLiveLeader();
    }

    @Override
    public long getElectionTimeoutNs() {
        return state.getElectionTimeoutNs();
    }

    @Override
    public void setRoundTripNs(long roundTripNs) {
        state.detector.setRoundTripNs(roundTripNs);
    }

    @Override
    public long getTermStartIndex() {
        return state.isLeader() ? leader.getTermStartIndex() : Long.MAX_VALUE;
    }

    @Override
    public long getMatchIndex(int peerId) {
        if (!state.isLeader()) {
            return 0;
        }
        return peerId == state.config.nodeId() ? state.log.getDurableIndex() : leader.getFollower(peerId).matchIndex;
    }

    @Override
    public boolean isVoter(int peerId) {
        return state.isLeader() && (peerId == state.config.nodeId() || leader.getFollower(peerId).isVoter);
    }

    @Override
    public boolean isSyncingVoter(int peerId) {
        return isVoter(peerId) && !leader.isStalled(peerId);
    }

    @Override
    public void deferCatchUp(int peerId, long minIndex) {
        leader.getFollower(peerId).deferredIndex = minIndex;
    }

    @Override
    public long getIncarnation() {
        return state.incarnation;
    }

    @Override
    public RecoveryState getRecoveryState() {
        return recovery.getState();
    }

    @Override
    public void onWitnessReport(
            int witnessId, long adoptedTerm, long watermarkTerm, long watermarkIndex, boolean hasRecord) {
        // A witness follows no leader of a lower term than its watermark's, which an abandoned history can have left.
        state.observeTerm(Math.max(adoptedTerm, watermarkTerm));
        if (state.isLeader() && watermarkTerm == state.getTerm()) {
            leader.recordWitnessedTerm();
        }
        recovery.onWitnessReport(witnessId, adoptedTerm, new LogPosition(watermarkTerm, watermarkIndex), hasRecord);
    }

    @Override
    public MissingEvidence getMissingEvidence() {
        return recovery.getMissingEvidence();
    }

    @Override
    public void declareLost(Set<Integer> peerIds, Set<Integer> witnessIds) {
        recovery.declareLost(peerIds, witnessIds);
    }

    @Override
    public boolean isBehindWitnesses() {
        return recovery.isBehindWitnesses();
    }

    @Override
    public Optional<Fork> findFork() {
        return forks.findFork();
    }

    @Override
    public long getRequiredSnapshotIndex() {
        return follower.getRequiredSnapshotIndex();
    }

    @Override
    public void onSnapshotInstalled(long index, long term) {
        state.observeTerm(term);
        follower.onSnapshotInstalled(index, term);
    }

    @Override
    public void transferLeadership(int peerId, String reason, int maxCatchUpTimeouts) {
        if (state.isLeader()) {
            monitor.startTransfer(peerId, reason, maxCatchUpTimeouts);
        }
    }

    @Override
    public void setElectable(boolean isElectable) {
        election.setElectable(isElectable);
        if (!isElectable && state.isLeader()) {
            monitor.resign();
        }
    }

    @Override
    public void setPeerElectable(int peerId, boolean isElectable) {
        checkPeer(peerId);
        leader.getFollower(peerId).isElectable = isElectable;
    }
}
