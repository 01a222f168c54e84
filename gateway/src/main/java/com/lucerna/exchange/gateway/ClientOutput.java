package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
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
 * Encodes frames for clients and schedules the flushes. An answer is flushed in the same duty cycle. An event waits for
 * the connection's next answer or a short delay, which saves most of the socket writes of a busy stream.
 */
final class ClientOutput {
    private static final long EVENT_DELAY_NS = MICROSECONDS.toNanos(1_000);
    private static final long OVERDUE_NS = MICROSECONDS.toNanos(1_000);

    // A flush is a system call, so these bound the time until the next poll of the network.
    private static final int MAX_URGENT_FLUSHES = 32;
    private static final int MAX_DEFERRED_FLUSHES = 2;
    private static final int MAX_OVERDUE_FLUSHES = 32;

    private static final int MAX_TEXT_LENGTH = 254;

    private final NanoClock clock;
    private final ShardMetrics metrics;
    private final Consumer<ClientConnection> afterFlush;
    private final MessageWriter writer = new MessageWriter();
    private final ArrayDeque<ClientConnection> urgentQueue = new ArrayDeque<>();
    private final ArrayDeque<ClientConnection> deferredQueue = new ArrayDeque<>();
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
        client.hasUnflushedOutput = true;
        if (!client.isInUrgentQueue) {
            client.isInUrgentQueue = true;
            urgentQueue.add(client);
        }
    }

    /** As {@link #send(ClientConnection, MessageEncoderFlyweight)}, with the priority of an event. */
    void sendDeferred(ClientConnection client, MessageEncoderFlyweight encoder) {
        sendDeferred(client, writer.getBuffer(), 0, MessageWriter.getMessageLength(encoder));
    }

    void sendEvent(ClientConnection client, DirectBuffer buffer, int offset, int length) {
        metrics.events.increment();
        sendDeferred(client, buffer, offset, length);
    }

    private void sendDeferred(ClientConnection client, DirectBuffer buffer, int offset, int length) {
        client.link.send(buffer, offset, length);
        client.hasUnflushedOutput = true;
        if (!client.isInDeferredQueue) {
            client.isInDeferredQueue = true;
            client.flushDeadlineNs = clock.nanoTime() + EVENT_DELAY_NS;
            deferredQueue.add(client);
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
        sendDeferred(
                client,
                begin(subscriptionReplyEncoder)
                        .feed(feed)
                        .marketId(marketId)
                        .status(status)
                        .nextSequence(nextSequence));
    }

    void sendClosing(ClientConnection client, CloseReason reason, String message) {
        metrics.countClose(reason);
        send(
                client,
                begin(new ClosingEncoder())
                        .reason(reason)
                        .message(message.substring(0, Math.min(message.length(), MAX_TEXT_LENGTH))));
    }

    /** Flushes connections with answers, then some whose events are due, and returns the amount of work done. */
    int flush(long nowNs) {
        int workCount = 0;
        while (workCount < MAX_URGENT_FLUSHES && !urgentQueue.isEmpty()) {
            ClientConnection client = urgentQueue.removeFirst();
            client.isInUrgentQueue = false;
            flushClient(client, nowNs);
            workCount++;
        }
        int deferredCount = 0;
        while (!deferredQueue.isEmpty()) {
            long latenessNs = nowNs - deferredQueue.getFirst().flushDeadlineNs;
            if (latenessNs < 0
                    || deferredCount >= (latenessNs < OVERDUE_NS ? MAX_DEFERRED_FLUSHES : MAX_OVERDUE_FLUSHES)) {
                break;
            }
            ClientConnection client = deferredQueue.removeFirst();
            client.isInDeferredQueue = false;
            deferredCount += flushClient(client, nowNs) ? 1 : 0;
        }
        return workCount + deferredCount;
    }

    private boolean flushClient(ClientConnection client, long nowNs) {
        if (!client.hasUnflushedOutput || client.state == ClientConnection.State.CLOSED) {
            return false;
        }
        client.hasUnflushedOutput = false;
        client.lastSendNs = nowNs;
        client.link.flush();
        metrics.clientFlushes.increment();
        afterFlush.accept(client);
        return true;
    }
}
