package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.gateway.feed.EventBlock;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RefusedEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Encodes frames for clients and schedules the flushes. A socket write is most of a shard's cost, so answers are flushed
 * first, and events when no answer waits (journal/gateway-flushes.md).
 */
final class ClientOutput {
    /** The wait after which events are flushed even between answers. */
    private static final long MAX_EVENT_DELAY_NS = MILLISECONDS.toNanos(2);

    private static final int MIN_FLUSH_COUNT = 8;

    private static final int MAX_TEXT_LENGTH = 254;

    private final NanoClock clock;
    private final ShardMetrics metrics;
    private final Consumer<ClientConnection> afterFlush;
    private final MessageWriter writer = new MessageWriter();
    private final ArrayDeque<ClientConnection> answerQueue = new ArrayDeque<>();
    private final ArrayDeque<ClientConnection> eventQueue = new ArrayDeque<>();
    private final RefusedEncoder refusedEncoder = new RefusedEncoder();
    private final SubscriptionReplyEncoder subscriptionReplyEncoder = new SubscriptionReplyEncoder();

    ClientOutput(NanoClock clock, ShardMetrics metrics, Consumer<ClientConnection> afterFlush) {
        this.clock = clock;
        this.metrics = metrics;
        this.afterFlush = afterFlush;
    }

    /** Starts a message, which {@link #send(ClientConnection, MessageEncoderFlyweight)} then queues. */
    <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return writer.begin(encoder);
    }

    void send(ClientConnection client, MessageEncoderFlyweight encoder) {
        send(client, writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
    }

    void send(ClientConnection client, DirectBuffer buffer, int offset, int length) {
        client.link.send(buffer, offset, length);
        if (!client.isInAnswerQueue) {
            client.isInAnswerQueue = true;
            answerQueue.add(client);
        }
    }

    /** As {@link #send(ClientConnection, MessageEncoderFlyweight)}, with the priority of an event. */
    void sendNotice(ClientConnection client, MessageEncoderFlyweight encoder) {
        client.link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
        scheduleEventFlush(client);
    }

    void sendEvents(ClientConnection client, EventBlock block, int firstIndex) {
        int offset = block.findFrameOffset(firstIndex);
        sendEventFrames(
                client, block.getBuffer(), offset, block.getLength() - offset, block.getEventCount() - firstIndex);
    }

    void sendEventFrames(ClientConnection client, DirectBuffer frames, int offset, int length, int eventCount) {
        metrics.events.add(eventCount);
        client.link.sendFrames(frames, offset, length);
        scheduleEventFlush(client);
    }

    private void scheduleEventFlush(ClientConnection client) {
        if (!client.isInEventQueue) {
            client.isInEventQueue = true;
            client.eventTimeNs = clock.nanoTime();
            eventQueue.add(client);
        }
    }

    /** A refusal has the priority of an event, so under overload it shares the socket write of the connection's next results. */
    void sendRefusal(ClientConnection client, long firstSequence, int count, RefusalReason reason, int retryAfterMs) {
        metrics.countRefusals(reason, count);
        sendNotice(
                client,
                begin(refusedEncoder)
                        .firstSequence(firstSequence)
                        .count(count)
                        .reason(reason)
                        .retryAfterMs(retryAfterMs));
    }

    void sendSubscriptionReply(
            ClientConnection client,
            FeedKind feed,
            int marketId,
            SubscriptionStatus status,
            long nextSequence,
            long subscribeNumber) {
        if (status == SubscriptionStatus.GAP) {
            metrics.streamGaps.increment();
        }
        sendNotice(
                client,
                begin(subscriptionReplyEncoder)
                        .feed(feed)
                        .marketId(marketId)
                        .status(status)
                        .nextSequence(nextSequence)
                        .subscribeNumber(subscribeNumber));
    }

    void sendCutOff(ClientConnection client, boolean isFeedOnly) {
        send(client, begin(new CutOffEncoder()).isFeedOnly(isFeedOnly ? Flag.YES : Flag.NO));
    }

    void sendClosing(ClientConnection client, CloseReason reason, String message) {
        metrics.countClose(reason);
        send(
                client,
                begin(new ClosingEncoder())
                        .reason(reason)
                        .message(message.substring(0, Math.min(message.length(), MAX_TEXT_LENGTH))));
    }

    /** A few flushes keep the next poll near. A quarter of a long queue keeps a flood of input from starving it. */
    private static int getMaxFlushCount(ArrayDeque<ClientConnection> queue) {
        return Math.max(MIN_FLUSH_COUNT, queue.size() / 4);
    }

    /** Flushes some connections that have answers, and returns their count. */
    int flushAnswers() {
        int maxFlushCount = getMaxFlushCount(answerQueue);
        int flushCount = 0;
        for (; flushCount < maxFlushCount && !answerQueue.isEmpty(); flushCount++) {
            ClientConnection client = answerQueue.removeFirst();
            client.isInAnswerQueue = false;
            flushClient(client);
        }
        return flushCount;
    }

    /** Flushes one connection's events if {@code isIdle}, and some that are overdue. Returns the number of connections. */
    int flushEvents(boolean isIdle) {
        int maxFlushCount = getMaxFlushCount(eventQueue);
        int flushCount = 0;
        for (; flushCount < maxFlushCount && !eventQueue.isEmpty(); flushCount++) {
            boolean isOverdue = clock.nanoTime() - eventQueue.getFirst().eventTimeNs >= MAX_EVENT_DELAY_NS;
            if (!isOverdue && !(isIdle && flushCount == 0)) {
                break;
            }
            ClientConnection client = eventQueue.removeFirst();
            client.isInEventQueue = false;
            flushClient(client);
        }
        return flushCount;
    }

    private void flushClient(ClientConnection client) {
        if (client.state == ClientConnection.State.CLOSED) {
            return;
        }

        client.link.flush();
        metrics.clientFlushes.increment();
        afterFlush.accept(client);
    }
}
