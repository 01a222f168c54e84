package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import org.agrona.DirectBuffer;

/**
 * Every account's fills, for administrators. It resumes by input position, so delivery is at least once; the account
 * and sequence number of a fill identify a repeat.
 */
final class FillStream {
    private final class Subscriber extends Subscription {
        boolean isAnnounced;

        Subscriber(FeedSink sink) {
            super(sink);
        }

        @Override
        void remove() {
            subscribers.remove(this);
            if (subscribers.getSize() == 0) {
                resumePosition = 0;
                channel.unsubscribe(StreamKind.FILLS, 0);
            }
        }
    }

    private final FeedChannel channel;
    private final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
    private final EventBlock block = new EventBlock();
    private int pendingStartCount;

    /** The first input position that some subscriber may still lack, or 0. */
    private long resumePosition;

    private long reportedPosition;

    FillStream(FeedChannel channel) {
        this.channel = channel;
    }

    Subscription subscribe(FeedSink sink, long fromPosition) {
        var subscriber = new Subscriber(sink);
        subscribers.add(subscriber);
        if (fromPosition != 0 && (resumePosition == 0 || fromPosition < resumePosition)) {
            resumePosition = fromPosition;
        }
        request();
        return subscriber;
    }

    void request() {
        if (subscribers.getSize() > 0 && channel.subscribe(StreamKind.FILLS, 0, resumePosition, 0)) {
            pendingStartCount++;
        }
    }

    void onChannelClose() {
        pendingStartCount = 0;
    }

    void onPosition(long position) {
        if (position != 0 && pendingStartCount == 0 && subscribers.getSize() > 0) {
            resumePosition = Math.max(resumePosition, position + 1);
        }
    }

    /** Tells the subscribers from which position they would resume, if it has advanced. */
    void reportProgress() {
        if (resumePosition == reportedPosition || pendingStartCount > 0) {
            return;
        }
        reportedPosition = resumePosition;
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.isAnnounced) {
                subscriber.sink.sendSubscriptionReply(FeedKind.FILLS, 0, SubscriptionStatus.ACTIVE, resumePosition);
            }
        }
    }

    void onStart(long nextPosition, boolean hasGap) {
        if (pendingStartCount == 0 || --pendingStartCount > 0) {
            return;
        }
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (hasGap || !subscriber.isAnnounced) {
                subscriber.isAnnounced = true;
                subscriber.sink.sendSubscriptionReply(
                        FeedKind.FILLS, 0, hasGap ? SubscriptionStatus.GAP : SubscriptionStatus.ACTIVE, nextPosition);
            }
        }
    }

    void onEvent(DirectBuffer buffer, int offset, int length) {
        block.clear();
        block.appendEvent(buffer, offset, length);
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.isAnnounced) {
                subscriber.sink.sendEvents(block, 0);
            }
        }
    }
}
