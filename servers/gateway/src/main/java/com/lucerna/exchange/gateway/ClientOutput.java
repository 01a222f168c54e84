package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.gateway.feed.EventBlock;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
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
 * Encodes frames for clients and schedules the flushes. A socket write is most of a shard's cost, so only an answer is
 * flushed at once. An event goes with the connection's next answer, or after a delay when the shard has nothing else
 * to do (journal/gateway-flushes.md).
 */
final class ClientOutput {
    /** For market events, fills and balances, on which a trader acts. */
    private static final long PROMPT_DELAY_NS = MICROSECONDS.toNanos(1_000);

    private static final long MAX_PROMPT_DELAY_NS = MICROSECONDS.toNanos(2_500);

    /** For order events, which mostly repeat a result, and for conflated depth and heartbeats. */
    private static final long LAZY_DELAY_NS = MILLISECONDS.toNanos(10);

    private static final long MAX_LAZY_DELAY_NS = MILLISECONDS.toNanos(30);

    private static final int MIN_ANSWER_FLUSHES = 8;

    private static final int MAX_TEXT_LENGTH = 254;

    private final NanoClock clock;
    private final ShardMetrics metrics;
    private final Consumer<ClientConnection> afterFlush;
    private final MessageWriter writer = new MessageWriter();
    private final ArrayDeque<ClientConnection> answerQueue = new ArrayDeque<>();
    private final FlushQueue promptQueue = new FlushQueue(PROMPT_DELAY_NS, MAX_PROMPT_DELAY_NS, this::flushClient);
    private final FlushQueue lazyQueue = new FlushQueue(LAZY_DELAY_NS, MAX_LAZY_DELAY_NS, this::flushClient);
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

    /** As {@link #send(ClientConnection, MessageEncoderFlyweight)}, with the lowest priority. */
    void sendLazily(ClientConnection client, MessageEncoderFlyweight encoder) {
        client.link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
        lazyQueue.add(client.lazyEntry, clock.nanoTime());
    }

    void sendEvents(ClientConnection client, EventBlock block, int firstIndex) {
        int offset = block.findFrameOffset(firstIndex);
        metrics.events.add(block.getEventCount() - firstIndex);
        client.link.sendFrames(block.getBuffer(), offset, block.getLength() - offset);
        int templateId = Messages.getTemplateId(block.getBuffer(), offset + Integer.BYTES);
        if (templateId == OrderEventDecoder.TEMPLATE_ID || templateId == DepthReplyDecoder.TEMPLATE_ID) {
            lazyQueue.add(client.lazyEntry, clock.nanoTime());
        } else {
            promptQueue.add(client.promptEntry, clock.nanoTime());
        }
    }

    void sendRefusal(ClientConnection client, long firstSequence, int count, RefusalReason reason, int retryAfterMs) {
        metrics.countRefusals(reason, count);
        send(
                client,
                begin(refusedEncoder)
                        .firstSequence(firstSequence)
                        .count(count)
                        .reason(reason)
                        .retryAfterMs(retryAfterMs));
    }

    void sendSubscriptionReply(
            ClientConnection client, FeedKind feed, int marketId, SubscriptionStatus status, long nextSequence) {
        if (status == SubscriptionStatus.GAP) {
            metrics.streamGaps.increment();
        }
        sendLazily(
                client,
                begin(subscriptionReplyEncoder)
                        .feed(feed)
                        .marketId(marketId)
                        .status(status)
                        .nextSequence(nextSequence));
        promptQueue.add(client.promptEntry, clock.nanoTime());
    }

    void sendClosing(ClientConnection client, CloseReason reason, String message) {
        metrics.countClose(reason);
        send(
                client,
                begin(new ClosingEncoder())
                        .reason(reason)
                        .message(message.substring(0, Math.min(message.length(), MAX_TEXT_LENGTH))));
    }

    /**
     * Flushes some connections that have answers, and returns their count. A few keep the next poll of the network near.
     * A quarter of a long queue keeps a flood of input from starving the answers.
     */
    int flushAnswers() {
        int maxFlushCount = Math.max(MIN_ANSWER_FLUSHES, answerQueue.size() / 4);
        int flushCount = 0;
        for (; flushCount < maxFlushCount && !answerQueue.isEmpty(); flushCount++) {
            ClientConnection client = answerQueue.removeFirst();
            client.isInAnswerQueue = false;
            flushClient(client);
        }
        return flushCount;
    }

    /** Flushes some connections whose events are due, and returns their count. */
    int flushEvents(boolean isIdle) {
        int flushCount = promptQueue.flushDue(clock.nanoTime(), isIdle);
        return flushCount + lazyQueue.flushDue(clock.nanoTime(), isIdle && flushCount == 0);
    }

    private void flushClient(ClientConnection client) {
        if (client.state == ClientConnection.State.CLOSED) {
            return;
        }
        client.promptEntry.markFlushed();
        client.lazyEntry.markFlushed();
        client.link.flush();
        metrics.clientFlushes.increment();
        afterFlush.accept(client);
    }
}
