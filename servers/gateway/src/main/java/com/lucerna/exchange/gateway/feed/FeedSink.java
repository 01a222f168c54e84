package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;

/** The receiver of a subscription. No method may cancel a subscription. */
public interface FeedSink {
    /** Queues the events of {@code block} from {@code firstIndex} on. */
    void sendEvents(EventBlock block, int firstIndex);

    void sendSubscriptionReply(FeedKind feed, int key, SubscriptionStatus status, long nextSequence);

    /** Returns the bytes that the socket has not accepted, those that were never flushed included. */
    long getQueuedBytes();

    /** Writes the queued events now. */
    default void flushEvents() {}

    /** Returns a constant that places this sink within the interval of a periodic feed. */
    default long getPhase() {
        return 0;
    }
}
