package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.AppendReplyEncoder;
import com.lucerna.exchange.consensus.codec.AppendStatus;
import com.lucerna.exchange.consensus.codec.Flag;
import com.lucerna.exchange.consensus.codec.HeartbeatEncoder;
import com.lucerna.exchange.consensus.codec.HeartbeatReplyEncoder;
import com.lucerna.exchange.consensus.codec.LeaderAncestryEncoder;
import com.lucerna.exchange.consensus.codec.MessageHeaderEncoder;
import com.lucerna.exchange.consensus.codec.PreVoteReplyEncoder;
import com.lucerna.exchange.consensus.codec.RecoveryReplyEncoder;
import com.lucerna.exchange.consensus.codec.RecoveryRequestEncoder;
import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import com.lucerna.exchange.consensus.codec.RejoinGrantEncoder;
import com.lucerna.exchange.consensus.codec.StepDownEncoder;
import com.lucerna.exchange.consensus.codec.VoteReplyEncoder;
import com.lucerna.exchange.consensus.codec.VoteRequestEncoder;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes all messages but append requests, and holds them back until the state that they promise is durable. */
final class Outbox {
    private record Slot(int peerId, int templateId) {}

    private final NodeState state;
    private final RaftTransport transport;
    private final byte[] bytes = new byte[64 + Ancestry.MAX_ENCODED_BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AppendReplyEncoder appendReply = new AppendReplyEncoder();

    /** Keeps only the latest message of each type for each peer, which bounds it. */
    private final Map<Slot, byte[]> heldMessages = new LinkedHashMap<>();

    Outbox(NodeState state, RaftTransport transport) {
        this.state = state;
        this.transport = transport;
    }

    static Flag toFlag(boolean value) {
        return value ? Flag.YES : Flag.NO;
    }

    /** Sends the held messages once the term and vote are durable, and returns their count. */
    int poll() {
        if (heldMessages.isEmpty() || !state.log.isStateDurable()) {
            return 0;
        }
        int messageCount = heldMessages.size();
        heldMessages.forEach((slot, message) ->
                transmit(slot.peerId(), slot.templateId(), new UnsafeBuffer(message), message.length));
        heldMessages.clear();
        return messageCount;
    }

    void sendAppendReply(
            int peerId, int streamId, AppendStatus status, long durableMatchIndex, long resumeIndex, long resumeTerm) {
        appendReply
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.getTerm())
                .incarnation(state.incarnation)
                .durableMatchIndex(durableMatchIndex)
                .resumeIndex(resumeIndex)
                .resumeTerm(resumeTerm)
                .streamId(streamId)
                .status(status)
                .isRecovered(toFlag(state.isRecovered()));
        int length = appendReply.limit();
        if (state.branches.isTracking()) {
            buffer.putLong(length, state.branches.getDurableId(), ByteOrder.LITTLE_ENDIAN);
            length += Long.BYTES;
        }
        send(peerId, AppendReplyEncoder.TEMPLATE_ID, length);
    }

    /** Is not held back: the candidate syncs in parallel with the voters, and waits before it counts its own vote. */
    void sendVoteRequest(int peerId, long term, boolean isPreVote) {
        LogPosition last = state.getLastPosition();
        var request = new VoteRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(term)
                .lastTerm(last.term())
                .lastIndex(last.index())
                .isPreVote(toFlag(isPreVote));
        transmit(peerId, request.sbeTemplateId(), buffer, appendAncestry(request.limit()));
    }

    void sendVoteReply(int peerId, boolean isGranted) {
        send(
                peerId,
                new VoteReplyEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .isGranted(toFlag(isGranted)));
    }

    void sendPreVoteReply(int peerId, long grantedTerm) {
        send(
                peerId,
                new PreVoteReplyEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .grantedTerm(grantedTerm));
    }

    void sendStepDown(int peerId, int successorId) {
        send(
                peerId,
                new StepDownEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .successorId((byte) successorId));
    }

    void sendHeartbeat(int peerId, int activeVoterMask) {
        send(
                peerId,
                new HeartbeatEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .activeVoterMask((short) activeVoterMask));
    }

    void sendHeartbeatReply(int peerId) {
        send(
                peerId,
                new HeartbeatReplyEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .incarnation(state.incarnation));
    }

    void sendRejoinGrant(int peerId, long incarnation) {
        send(
                peerId,
                new RejoinGrantEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(state.getTerm())
                        .incarnation(incarnation));
    }

    void sendRecoveryRequest(int peerId, long term, long nonce) {
        send(
                peerId,
                new RecoveryRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .term(term)
                        .nonce(nonce));
    }

    void sendRecoveryReply(int peerId, long nonce, RecoveryStatus status, boolean isIntact) {
        LogPosition last = state.getLastPosition();
        var reply = new RecoveryReplyEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.getTerm())
                .nonce(nonce)
                .lastTerm(last.term())
                .lastIndex(last.index())
                .status(status)
                .isIntact(toFlag(isIntact));
        send(peerId, RecoveryReplyEncoder.TEMPLATE_ID, appendAncestry(reply.limit()));
    }

    /** Is not held back, because the followers can store a confirmation while the leader's disk is stalled. */
    void sendLeaderAncestry(int peerId) {
        var message = new LeaderAncestryEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.getTerm())
                .storedBranchId(state.branches.getStoredId());
        transmit(peerId, LeaderAncestryEncoder.TEMPLATE_ID, buffer, appendAncestry(message.limit()));
    }

    private int appendAncestry(int offset) {
        return state.branches.getAncestry().encode(buffer, offset);
    }

    private void send(int peerId, MessageEncoderFlyweight message) {
        send(peerId, message.sbeTemplateId(), MessageHeaderEncoder.ENCODED_LENGTH + message.encodedLength());
    }

    private void send(int peerId, int templateId, int length) {
        if (state.log.isStateDurable()) {
            poll();
            transmit(peerId, templateId, buffer, length);
        } else {
            heldMessages.put(new Slot(peerId, templateId), Arrays.copyOf(bytes, length));
        }
    }

    /** The messages of an election take both links, and the first copy to arrive counts. */
    private void transmit(int peerId, int templateId, DirectBuffer message, int length) {
        switch (templateId) {
            case HeartbeatEncoder.TEMPLATE_ID, HeartbeatReplyEncoder.TEMPLATE_ID ->
                transport.sendControl(peerId, message, 0, length);
            case StepDownEncoder.TEMPLATE_ID,
                    VoteRequestEncoder.TEMPLATE_ID,
                    VoteReplyEncoder.TEMPLATE_ID,
                    PreVoteReplyEncoder.TEMPLATE_ID -> {
                transport.sendControl(peerId, message, 0, length);
                transport.send(peerId, message, 0, length);
            }
            default -> transport.send(peerId, message, 0, length);
        }
    }
}
