package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.InputsEncoder;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputEncoder;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the input queue to the leader, and sends it again from its head whenever inputs may have been lost.
 *
 * <p>A barrier is a linearizable query: its reply follows the outputs of every input sent before it. It confirms the
 * inputs that have no output, reveals lost ones without any resend on a timer, and shows whether a new leader has all
 * that this gateway released. It also shows that the notice of a revocation has arrived.
 */
final class InputSender {
    private static final int MAX_LIST_BYTES = 64 << 10;
    private static final long MAX_LINK_QUEUE_BYTES = 4 << 20;
    private static final long STALL_THRESHOLD_NS = MILLISECONDS.toNanos(100);
    private static final long BARRIER_TIMEOUT_NS = SECONDS.toNanos(1);
    private static final long NO_BARRIER = 0;
    private static final int TIMED_DISCONNECT_BYTES = Messages.HEADER_BYTES + TimedDisconnectInputEncoder.BLOCK_LENGTH;
    private static final int LIST_OFFSET =
            Messages.HEADER_BYTES + InputsEncoder.BLOCK_LENGTH + InputsEncoder.inputsHeaderLength();

    private final InputQueue queue;
    private final ClusterLinks cluster;
    private final ShardMetrics metrics;
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[LIST_OFFSET + MAX_LIST_BYTES]);
    private final InputsEncoder inputsEncoder = new InputsEncoder();
    private final DisconnectInputDecoder disconnectDecoder = new DisconnectInputDecoder();
    private final TimedDisconnectInputEncoder timedDisconnectEncoder = new TimedDisconnectInputEncoder();
    private final int firstInputOffset;

    private @Nullable OperatorLink lastLeader;
    private long sendPosition;
    private long neverSentPosition;
    /** No entry before this position awaits an output. */
    private long awaitedPosition;

    private long lastResendNs;
    private boolean isBarrierDue;
    private long barrierId = NO_BARRIER;
    private long barrierCount;
    private long lastBarrierNs;
    private long barrierQueuePosition;
    private long barrierReleasedPosition;

    InputSender(int shardId, InputQueue queue, ClusterLinks cluster, ShardMetrics metrics, long nowNs) {
        this.queue = queue;
        this.cluster = cluster;
        this.metrics = metrics;
        lastResendNs = nowNs;
        lastBarrierNs = nowNs;
        var source = new MessageListWriter();
        source.end(source.begin(new SourceInputEncoder()).shardId(shardId));
        frame.putBytes(LIST_OFFSET, source.getBuffer(), 0, source.getLength());
        firstInputOffset = LIST_OFFSET + source.getLength();
        // Ends the sessions of this shard's previous process. A resend of it must not overtake a new login.
        queue.commit(queue.begin(new ShardLostInputEncoder()).shardId(shardId), InputQueue.FENCE, 0, nowNs);
    }

    /** Barrier ids are negative. */
    static boolean ownsQuery(long queryId) {
        return queryId < 0;
    }

    /** Returns the position from which no entry has ever left this shard. */
    long getNeverSentPosition() {
        return Math.max(neverSentPosition, queue.getHeadPosition());
    }

    boolean isFenced() {
        return !queue.isEmpty() && queue.getState(queue.getHeadPosition()) == InputQueue.FENCE;
    }

    /** Returns how long the present leader has had to answer the oldest input that awaits an output, and not only a barrier. */
    long getQueueDelayNs(long nowNs) {
        awaitedPosition = Math.max(awaitedPosition, queue.getHeadPosition());
        while (awaitedPosition < queue.getTailPosition() && !queue.awaitsOutput(awaitedPosition)) {
            awaitedPosition = queue.getNextPosition(awaitedPosition);
        }
        return awaitedPosition == queue.getTailPosition()
                ? 0
                : Math.min(nowNs - queue.getReceiveTimeNs(awaitedPosition), nowNs - lastResendNs);
    }

    void resendAll(long nowNs) {
        sendPosition = queue.getHeadPosition();
        lastResendNs = nowNs;
        barrierId = NO_BARRIER;
        isBarrierDue = true;
        metrics.resends.increment();
    }

    /** Discards the inputs that TCP would still deliver to a silent leader when a partition ends. */
    void resetSilentLink(long nowNs) {
        if (lastLeader != null && lastLeader.isOpen() && !lastLeader.isResponsive(nowNs)) {
            lastLeader.disconnect("it is silent, and may still deliver an abandoned login");
        }
    }

    /** Sends all waiting entries with one flush, and returns the number of frames. */
    int poll(long nowNs) {
        queue.releaseDoneEntries();
        OperatorLink leader = cluster.findLeader();
        if (leader == null) {
            return 0;
        }
        lastLeader = leader;
        sendPosition = Math.max(sendPosition, queue.getHeadPosition());
        long endPosition = isFenced() ? queue.getNextPosition(queue.getHeadPosition()) : queue.getTailPosition();
        int frameCount = 0;
        while (sendPosition < endPosition && leader.getQueuedBytes() < MAX_LINK_QUEUE_BYTES) {
            sendFrame(leader, endPosition, nowNs);
            frameCount++;
        }
        neverSentPosition = Math.max(neverSentPosition, sendPosition);
        if (isBarrierDue) {
            isBarrierDue = false;
            lastBarrierNs = nowNs;
            // A repeat keeps its id, so that a reply still counts if every reply takes longer than the timeout.
            if (barrierId == NO_BARRIER) {
                barrierId = - ++barrierCount;
                barrierQueuePosition = sendPosition;
                barrierReleasedPosition = cluster.getReleasedPosition();
            }
            leader.sendQuery(barrierId, 0, ReadService.POSITION_QUERY);
        }
        leader.flush();
        return frameCount;
    }

    private void sendFrame(OperatorLink leader, long endPosition, long nowNs) {
        int frameLength = firstInputOffset;
        while (sendPosition < endPosition) {
            if (queue.getState(sendPosition) != InputQueue.DONE && isSupported(leader, sendPosition)) {
                boolean isTimed = isUncleanDisconnect(sendPosition) && leader.acceptsTimedDisconnects();
                int messageLength = isTimed ? TIMED_DISCONNECT_BYTES : queue.getMessageLength(sendPosition);
                // Earlier rules have no sub-accounts, so the output of a plain login refuses the client.
                boolean isDowngradedLogin = !leader.acceptsAbsences()
                        && getTemplateId(sendPosition) == SubAccountLoginInputEncoder.TEMPLATE_ID;
                if (isDowngradedLogin) {
                    messageLength = Messages.HEADER_BYTES + LoginInputEncoder.BLOCK_LENGTH;
                }
                int messageOffset = frameLength + MessageList.LENGTH_BYTES;
                if (messageOffset + messageLength > frame.capacity()) {
                    break;
                }
                frame.putShort(frameLength, (short) messageLength, ByteOrder.LITTLE_ENDIAN);
                if (isTimed) {
                    long ageMs = NANOSECONDS.toMillis(nowNs - queue.getReceiveTimeNs(sendPosition));
                    MessageWriter.beginMessage(timedDisconnectEncoder, frame, messageOffset)
                            .sessionId(disconnectDecoder.sessionId())
                            .connectionId(disconnectDecoder.connectionId())
                            .timeMs(-ageMs);
                } else {
                    frame.putBytes(
                            messageOffset, queue.getBuffer(), queue.getMessageOffset(sendPosition), messageLength);
                }
                if (isDowngradedLogin) {
                    frame.putInt(
                            messageOffset,
                            MessageWriter.getHeader(LoginInputEncoder.TEMPLATE_ID),
                            ByteOrder.LITTLE_ENDIAN);
                }
                frameLength = messageOffset + messageLength;
            }
            sendPosition = queue.getNextPosition(sendPosition);
        }
        if (frameLength > firstInputOffset) {
            MessageWriter.beginMessage(inputsEncoder, frame, 0)
                    .generation(cluster.getGeneration())
                    .term(cluster.getTerm());
            frame.putInt(inputsEncoder.limit(), frameLength - LIST_OFFSET, ByteOrder.LITTLE_ENDIAN);
            leader.send(frame, frameLength);
        }
    }

    private boolean isSupported(OperatorLink leader, long position) {
        return leader.acceptsAbsences() || getTemplateId(position) != AbsenceInputDecoder.TEMPLATE_ID;
    }

    private int getTemplateId(long position) {
        return Messages.getTemplateId(queue.getBuffer(), queue.getMessageOffset(position));
    }

    /** If it returns true, {@link #disconnectDecoder} reads the entry. */
    private boolean isUncleanDisconnect(long position) {
        int offset = queue.getMessageOffset(position);
        return Messages.getTemplateId(queue.getBuffer(), offset) == DisconnectInputDecoder.TEMPLATE_ID
                && Messages.wrapDecoder(disconnectDecoder, queue.getBuffer(), offset)
                                .isCleanLogout()
                        != Flag.YES;
    }

    void pollTimers(long nowNs) {
        long barrierAgeNs = nowNs - lastBarrierNs;
        if (barrierId != NO_BARRIER) {
            isBarrierDue |= barrierAgeNs > BARRIER_TIMEOUT_NS;
        } else if (cluster.hasUnconfirmedRevocation()) {
            isBarrierDue = true;
        } else if (queue.getHeadPosition() < sendPosition) {
            isBarrierDue |= queue.getState(queue.getHeadPosition()) >= InputQueue.AWAITING_BARRIER
                    || (getQueueDelayNs(nowNs) > STALL_THRESHOLD_NS && barrierAgeNs > STALL_THRESHOLD_NS);
        }
    }

    void onBarrierReply(long queryId, long position, boolean isAnswered, long nowNs) {
        if (queryId != barrierId) {
            return;
        }
        barrierId = NO_BARRIER;
        if (!isAnswered) {
            return;
        }
        cluster.checkReadPosition(position, barrierReleasedPosition);
        for (long entry = queue.getHeadPosition(); entry < barrierQueuePosition; entry = queue.getNextPosition(entry)) {
            if (queue.awaitsOutput(entry)) {
                resendAll(nowNs);
                return;
            }
        }
        for (long entry = queue.getHeadPosition(); entry < barrierQueuePosition; entry = queue.getNextPosition(entry)) {
            queue.setState(entry, InputQueue.DONE);
        }
    }
}
