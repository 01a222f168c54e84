package com.lucerna.exchange.client.stream;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import org.agrona.DirectBuffer;

/** Receives the subscriptions' part of a session's events. */
public interface StreamListener {
    /** Called when a subscription starts or resumes, or with {@code isAccepted} false when it is rejected. */
    default void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {}

    /** Reports that the {@code FILLS} feed has delivered every fill up to the input {@code position}. */
    default void onFillsProgress(long position) {}

    /** Reports, about once a second, that a stream without events is current.  */
    default void onStreamHeartbeat(FeedKind feed, int marketId) {}

    /** Tells a listener of one stream, but not the session's, that the application has unsubscribed from that stream. */
    default void onUnsubscribe(FeedKind feed, int marketId) {}

    /** Delivers an event of a stream, or a {@code DepthReply} of the conflated feed. */
    default void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {}

    /**
     * Reports that events are missing before the next one, so the client must read a snapshot.
     *
     * @param isMarked false if the gateway did not announce the gap, which breaks promise P3
     */
    default void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {}
}
