package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import org.agrona.DirectBuffer;

/**
 * Every account's fills, for administrators. It resumes by input position, so delivery is at least once; the account
 * and sequence number of a fill identify a repeat. Each subscriber has its own position. One that resumes is served
 * over the replay channel until it has caught up, so neither its replay nor its gap reaches the live subscribers.
 */
final class FillStream {
    private static final long UNKNOWN = 0;

    private static final class Subscriber extends Subscription {
        Upstream upstream;

        /** The first input position whose fills it may lack. */
        long nextPosition;

        long reportedPosition;
        boolean isAnnounced;

        /** Whether the records of {@link #upstream} continue from {@link #nextPosition}. */
        boolean isServed;

        Subscriber(FeedSink sink, Upstream upstream, long nextPosition) {
            super(sink);
            this.upstream = upstream;
            this.nextPosition = nextPosition;
        }

        void announce(SubscriptionStatus status, long position) {
            nextPosition = position;
            reportedPosition = position;
            isAnnounced = true;
            sink.sendSubscriptionReply(FeedKind.FILLS, 0, status, position);
        }

        void handleStart(long requestedPosition, long startPosition, boolean hasGap) {
            if (nextPosition == UNKNOWN) {
                // Without a position, nothing shows that the new subscription continues the previous one.
                isServed = true;
                announce(isAnnounced ? SubscriptionStatus.GAP : SubscriptionStatus.ACTIVE, startPosition);
            } else if (hasGap) {
                // The fills from a later position may be available, so that one is requested next.
                isServed = nextPosition <= requestedPosition;
                if (isServed) {
                    announce(SubscriptionStatus.GAP, startPosition);
                }
            } else {
                isServed = requestedPosition != UNKNOWN && nextPosition >= requestedPosition;
                if (isServed && !isAnnounced) {
                    announce(
                            SubscriptionStatus.ACTIVE,
                            startPosition == UNKNOWN ? nextPosition : Math.min(nextPosition, startPosition));
                }
            }
        }

        @Override
        void remove() {
            upstream.subscribers.remove(this);
            upstream.unsubscribeIfUnused();
        }
    }

    /** The subscription on one channel. At most one request is in flight. */
    private static final class Upstream {
        final FeedChannel channel;
        final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
        boolean isStartPending;
        long requestedPosition;

        Upstream(FeedChannel channel) {
            this.channel = channel;
        }

        /** Restarts the subscription from the lowest position of its subscribers if one of them is not served. */
        void requestIfNeeded() {
            if (isStartPending) {
                return;
            }
            boolean isNeeded = false;
            long minPosition = UNKNOWN;
            for (int index = 0; index < subscribers.getSize(); index++) {
                Subscriber subscriber = subscribers.get(index);
                isNeeded |= !subscriber.isServed;
                if (subscriber.nextPosition != UNKNOWN
                        && (minPosition == UNKNOWN || subscriber.nextPosition < minPosition)) {
                    minPosition = subscriber.nextPosition;
                }
            }
            if (isNeeded) {
                requestedPosition = minPosition;
                isStartPending = channel.subscribe(StreamKind.FILLS, 0, minPosition, 0);
            }
        }

        /** A pending start must remain valid for a subscriber that is added before it arrives. */
        void unsubscribeIfUnused() {
            if (subscribers.getSize() == 0 && !isStartPending) {
                channel.unsubscribe(StreamKind.FILLS, 0);
            }
        }
    }

    private final Upstream live;
    private final Upstream replay;
    private final EventBlock block = new EventBlock();

    FillStream(FeedChannel liveChannel, FeedChannel replayChannel) {
        live = new Upstream(liveChannel);
        replay = new Upstream(replayChannel);
    }

    Subscription subscribe(FeedSink sink, long fromPosition) {
        var subscriber = new Subscriber(sink, fromPosition == UNKNOWN ? live : replay, fromPosition);
        subscriber.upstream.subscribers.add(subscriber);
        subscriber.upstream.requestIfNeeded();
        return subscriber;
    }

    void onChannelOpen(FeedChannel channel) {
        getUpstream(channel).requestIfNeeded();
    }

    void onChannelClose(FeedChannel channel) {
        Upstream upstream = getUpstream(channel);
        upstream.isStartPending = false;
        for (int index = 0; index < upstream.subscribers.getSize(); index++) {
            upstream.subscribers.get(index).isServed = false;
        }
    }

    /** Records that {@code channel} has delivered all fills through {@code position}; 0 states nothing. */
    void onPosition(FeedChannel channel, long position) {
        Upstream upstream = getUpstream(channel);
        if (position == 0 || upstream.subscribers.getSize() == 0) {
            return;
        }
        // A removal moves the last subscriber, which this order has already visited.
        for (int index = upstream.subscribers.getSize() - 1; index >= 0; index--) {
            Subscriber subscriber = upstream.subscribers.get(index);
            if (subscriber.isServed) {
                subscriber.nextPosition = Math.max(subscriber.nextPosition, position + 1);
                if (upstream.equals(replay)) {
                    moveToLive(subscriber);
                }
            }
        }
        live.requestIfNeeded();
    }

    /** The live channel may be ahead of the subscriber, so it is served again only after a new request. */
    private void moveToLive(Subscriber subscriber) {
        subscriber.remove();
        subscriber.upstream = live;
        subscriber.isServed = false;
        live.subscribers.add(subscriber);
    }

    /** Tells each subscriber from which position it would resume, if that has advanced. */
    void reportProgress() {
        for (int index = 0; index < live.subscribers.getSize(); index++) {
            Subscriber subscriber = live.subscribers.get(index);
            if (subscriber.isAnnounced && subscriber.nextPosition != subscriber.reportedPosition) {
                subscriber.announce(SubscriptionStatus.ACTIVE, subscriber.nextPosition);
            }
        }
    }

    /** Handles the start of a subscription whose records contain all fills from {@code startPosition}, if not 0. */
    void onStart(FeedChannel channel, long startPosition, boolean hasGap) {
        Upstream upstream = getUpstream(channel);
        if (!upstream.isStartPending) {
            return;
        }
        upstream.isStartPending = false;
        for (int index = 0; index < upstream.subscribers.getSize(); index++) {
            upstream.subscribers.get(index).handleStart(upstream.requestedPosition, startPosition, hasGap);
        }
        upstream.unsubscribeIfUnused();
        upstream.requestIfNeeded();
    }

    void onEvent(FeedChannel channel, DirectBuffer buffer, int offset, int length) {
        block.clear();
        block.appendEvent(buffer, offset, length);
        SubscriptionList<Subscriber> subscribers = getUpstream(channel).subscribers;
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.isServed) {
                subscriber.sink.sendEvents(block, 0);
            }
        }
    }

    private Upstream getUpstream(FeedChannel channel) {
        return channel.equals(live.channel) ? live : replay;
    }
}
