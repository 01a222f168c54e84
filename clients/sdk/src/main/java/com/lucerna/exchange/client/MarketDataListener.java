package com.lucerna.exchange.client;

import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import org.agrona.DirectBuffer;

/** Passes the streams and book pages of a session's market data connection to that session's listener. */
record MarketDataListener(SessionListener target, StreamListener streams, Runnable failureHandler)
        implements SessionListener {
    @Override
    public void onFailure(String reason) {
        failureHandler.run();
    }

    @Override
    public void onCutOff() {
        target.onCutOff();
    }

    @Override
    public void onReadReply(long readId, long position, DirectBuffer buffer, int offset, int length) {
        target.onReadReply(readId, position, buffer, offset, length);
    }

    @Override
    public void onReadRefused(long readId, Refusal refusal) {
        target.onReadRefused(readId, refusal);
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        streams.onSubscription(feed, marketId, isAccepted);
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        streams.onEvent(feed, templateId, buffer, offset, length);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        streams.onStreamGap(feed, marketId, isMarked);
    }

    @Override
    public void onStreamHeartbeat(FeedKind feed, int marketId) {
        streams.onStreamHeartbeat(feed, marketId);
    }
}
