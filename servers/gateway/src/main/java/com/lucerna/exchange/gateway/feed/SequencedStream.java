package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One market's or account's stream and its subscribers on this shard. Live events come over one channel. A subscriber
 * that resumes from an earlier number is served over a second channel until it has caught up, so its replay never
 * delays the others. Each subscriber gets an event only if it is the next one it expects, or after a gap notice.
 */
final class SequencedStream {
    /** The sequence number of a stream whose next event will name it. */
    private static final long UNKNOWN = 0;

    private static final int MAX_BLOCK_BYTES = 16 << 10;

    /** This stream's subscription on one channel. */
    private final class Upstream {
        final FeedChannel channel;
        int subscriberCount;
        int pendingStartCount;
        boolean isStarted;
        long nextSequence;
        long resumePosition;

        /** The source reported a gap, or the link was lost with neither a sequence number nor a position to resume from. */
        boolean mayHaveGap;

        /** The start named no sequence number, and is completed by a {@link SequenceQuery} or by the next event. */
        boolean awaitsSequence;

        Upstream(FeedChannel channel) {
            this.channel = channel;
        }

        void request() {
            isStarted = false;
            awaitsSequence = false;
            if (channel.subscribe(kind, key, nextSequence, resumePosition)) {
                pendingStartCount++;
            }
        }

        void release() {
            if (--subscriberCount == 0) {
                isStarted = false;
                nextSequence = UNKNOWN;
                resumePosition = 0;
                mayHaveGap = false;
                awaitsSequence = false;
                channel.unsubscribe(kind, key);
            }
        }

        boolean willDeliver(long sequence) {
            return isStarted && nextSequence != UNKNOWN && sequence >= nextSequence;
        }
    }

    private final class Subscriber extends Subscription {
        /** The upstream that announces this subscriber's start and its gaps. */
        Upstream source = live;

        long nextSequence;

        /** The highest known {@code nextSequence}. After a gap, an operator that lags may start below it. */
        long minSequence;

        boolean isAnnounced;

        /** Whether it needs a replay that has not been requested yet. */
        boolean awaitsRequest;

        /** Whether its replay waits for its sink. It is then in no upstream but counts for the live one, and gets no event. */
        boolean isPaused;

        Subscriber(FeedSink sink, long nextSequence) {
            super(sink);
            this.nextSequence = nextSequence;
        }

        void announce(SubscriptionStatus status, long sequence) {
            minSequence = Math.max(minSequence, nextSequence);
            nextSequence = sequence;
            isAnnounced = true;
            sink.sendSubscriptionReply(FeedKind.get(kind.value()), key, status, sequence);
        }

        void leaveReplayIfCaughtUp() {
            if (source.equals(replay) && isAnnounced && live.willDeliver(nextSequence)) {
                source = live;
                awaitsRequest = false;
                replay.release();
            }
        }

        @Override
        void remove() {
            subscribers.remove(this);
            if (source.equals(replay)) {
                replay.release();
            }
            live.release();
            reportIfUnused();
        }
    }

    private final StreamKind kind;
    private final int key;
    private final Runnable onUnused;
    private final Upstream live;
    private final Upstream replay;
    private final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
    private final BlockPublisher publisher;
    private final ReplayPacer pacer;
    private boolean isReplayDue;
    /** Consecutive events of {@link #blockSource} from {@link #blockSequence} on, which no other field reflects yet. */
    private @Nullable EventBlock block;

    private Upstream blockSource;
    private long blockSequence;

    SequencedStream(
            StreamKind kind,
            int key,
            FeedChannel liveChannel,
            FeedChannel replayChannel,
            BlockPublisher publisher,
            ReplayPacer pacer,
            Runnable onUnused) {
        this.publisher = publisher;
        this.pacer = pacer;
        this.kind = kind;
        this.key = key;
        this.onUnused = onUnused;
        live = new Upstream(liveChannel);
        replay = new Upstream(replayChannel);
        blockSource = live;
    }

    Subscription subscribe(FeedSink sink, long fromSequence) {
        publishBlock();
        var subscriber = new Subscriber(sink, fromSequence);
        subscribers.add(subscriber);
        if (live.subscriberCount++ == 0) {
            live.request();
        }
        if (fromSequence == UNKNOWN) {
            if (live.isStarted) {
                subscriber.announce(SubscriptionStatus.ACTIVE, live.nextSequence);
            }
        } else if (live.willDeliver(fromSequence)) {
            subscriber.announce(SubscriptionStatus.ACTIVE, fromSequence);
        } else {
            startReplay(subscriber);
        }
        return subscriber;
    }

    private void startReplay(Subscriber subscriber) {
        subscriber.source = replay;
        subscriber.awaitsRequest = true;
        replay.subscriberCount++;
        replay.resumePosition = 0;
        requestReplay();
    }

    private void pauseReplay(Subscriber subscriber) {
        subscriber.isPaused = true;
        subscriber.source = live;
        subscriber.awaitsRequest = false;
        replay.release();
        pacer.addPaused(subscriber, () -> {
            publishBlock();
            subscriber.isPaused = false;
            if (!live.willDeliver(subscriber.nextSequence)) {
                startReplay(subscriber);
            }
        });
    }

    /** At most one request is in flight, so a burst of resumes costs the operator two replays and starves nobody. */
    private void requestReplay() {
        requestReplay(UNKNOWN);
    }

    /** The waiting subscribers whose {@code nextSequence} is below {@code lowestSequence} get a later request. */
    private void requestReplay(long lowestSequence) {
        isReplayDue = replay.pendingStartCount > 0 || replay.awaitsSequence;
        if (isReplayDue) {
            return;
        }
        long minSequence = Long.MAX_VALUE;
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            subscriber.awaitsRequest &= subscriber.nextSequence < lowestSequence;
            isReplayDue |= subscriber.awaitsRequest;
            if (subscriber.source.equals(replay) && subscriber.nextSequence != UNKNOWN && !subscriber.awaitsRequest) {
                minSequence = Math.min(minSequence, subscriber.nextSequence);
            }
        }
        replay.nextSequence = minSequence == Long.MAX_VALUE ? UNKNOWN : minSequence;
        replay.request();
    }

    void onChannelOpen(FeedChannel channel) {
        if (channel.equals(live.channel)) {
            live.request();
        } else if (replay.subscriberCount > 0) {
            requestReplay();
        }
    }

    void onChannelClose(FeedChannel channel) {
        publishBlock();
        Upstream upstream = getUpstream(channel);
        if (upstream.isStarted) {
            upstream.resumePosition = Math.max(upstream.resumePosition, channel.getPosition());
            upstream.mayHaveGap = upstream.nextSequence == UNKNOWN && upstream.resumePosition == 0;
        }
        upstream.isStarted = false;
        upstream.awaitsSequence = false;
        upstream.pendingStartCount = 0;
        reportIfUnused();
    }

    void onStart(FeedChannel channel, long nextSequence, boolean isGapReported) {
        publishBlock();
        Upstream upstream = getUpstream(channel);
        if (upstream.pendingStartCount == 0 || --upstream.pendingStartCount > 0) {
            return;
        }
        if (upstream.subscriberCount == 0) {
            reportIfUnused();
            return;
        }
        upstream.mayHaveGap |= isGapReported;
        // Without a sequence number, a stream cannot be resumed elsewhere, and a reported gap may contain no event.
        upstream.awaitsSequence = nextSequence == UNKNOWN
                && (upstream.mayHaveGap || upstream.nextSequence == UNKNOWN)
                && !channel.isConnectedToRelay();
        if (upstream.awaitsSequence) {
            sendSequenceQuery(channel);
        } else {
            completeStart(upstream, nextSequence);
        }
    }

    /** Does nothing unless the start on {@code channel} awaits its sequence number. */
    void sendSequenceQuery(FeedChannel channel) {
        if (getUpstream(channel).awaitsSequence) {
            SequenceQuery.sendQuery(channel, kind, key);
        }
    }

    /** Completes the start on {@code channel} if it awaits its sequence number. */
    void onNextSequence(FeedChannel channel, long nextSequence) {
        Upstream upstream = getUpstream(channel);
        if (upstream.awaitsSequence) {
            publishBlock();
        }
        // Publishing may have moved the last subscriber from this upstream to the live one.
        if (upstream.awaitsSequence) {
            completeStart(upstream, nextSequence);
        }
    }

    private void completeStart(Upstream upstream, long nextSequence) {
        boolean hasGap = upstream.mayHaveGap;
        upstream.mayHaveGap = false;
        upstream.awaitsSequence = false;
        upstream.isStarted = true;
        long requestedSequence = upstream.nextSequence;
        // An operator that lags behind the previous one starts at events that were already delivered.
        upstream.nextSequence =
                hasGap && nextSequence == UNKNOWN ? UNKNOWN : Math.max(upstream.nextSequence, nextSequence);
        boolean isReplayRefused = hasGap
                && upstream.equals(replay)
                && requestedSequence != UNKNOWN
                && requestedSequence != upstream.nextSequence;
        long retrySequence = isReplayRefused ? deferLaterResumes(requestedSequence) : UNKNOWN;
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.source.equals(upstream) && !subscriber.awaitsRequest && !subscriber.isPaused) {
                announceStart(subscriber, upstream.nextSequence, hasGap);
            }
            subscriber.leaveReplayIfCaughtUp();
        }
        if ((isReplayDue || retrySequence != UNKNOWN) && replay.subscriberCount > 0) {
            requestReplay(retrySequence);
        }
    }

    /**
     * Marks the resumes after {@code refusedSequence} for another request, because the source may hold their events.
     * Returns their median {@code nextSequence}, or {@link #UNKNOWN} if there are none. Bisection limits the refused
     * requests, each of which can cost the operator as much as a replay.
     */
    private long deferLaterResumes(long refusedSequence) {
        var sequences = new LongArrayList();
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.source.equals(replay)) {
                subscriber.awaitsRequest = subscriber.nextSequence > refusedSequence
                        && (replay.nextSequence == UNKNOWN || subscriber.nextSequence < replay.nextSequence);
                if (subscriber.awaitsRequest) {
                    sequences.addLong(subscriber.nextSequence);
                }
            }
        }
        return sequences.isEmpty() ? UNKNOWN : sequences.longStream().sorted().toArray()[sequences.size() / 2];
    }

    private static void announceStart(Subscriber subscriber, long startSequence, boolean hasGap) {
        boolean missesEvents = subscriber.nextSequence == UNKNOWN
                ? hasGap && subscriber.isAnnounced
                : subscriber.nextSequence < startSequence || (hasGap && startSequence == UNKNOWN);
        if (missesEvents) {
            subscriber.announce(SubscriptionStatus.GAP, startSequence);
        } else if (!subscriber.isAnnounced) {
            subscriber.announce(SubscriptionStatus.ACTIVE, Math.max(subscriber.nextSequence, startSequence));
        }
    }

    void onEvent(FeedChannel channel, long sequence, DirectBuffer buffer, int offset, int length) {
        onNextSequence(channel, sequence);
        Upstream upstream = getUpstream(channel);
        if (block != null
                && (!upstream.equals(blockSource)
                        || sequence != blockSequence + block.getEventCount()
                        || block.getLength() >= MAX_BLOCK_BYTES)) {
            publishBlock();
        }
        if (block == null) {
            block = publisher.acquireBlock(this);
            blockSource = upstream;
            blockSequence = sequence;
        }
        block.appendEvent(buffer, offset, length);
    }

    /** Delivers the collected events, if there are any. */
    void publishBlock() {
        EventBlock events = block;
        if (events == null) {
            return;
        }
        block = null;
        long endSequence = blockSequence + events.getEventCount();
        long firstNewSequence = endSequence;
        if (blockSource.isStarted) {
            firstNewSequence = Math.max(blockSequence, blockSource.nextSequence);
            blockSource.nextSequence = Math.max(endSequence, blockSource.nextSequence);
        }
        boolean hasPaused = false;
        for (int index = 0; index < subscribers.getSize(); index++) {
            Subscriber subscriber = subscribers.get(index);
            if (subscriber.isPaused) {
                continue;
            }
            long resumeSequence = Math.max(firstNewSequence, subscriber.minSequence);
            long firstSequence = Math.max(blockSequence, subscriber.minSequence);
            if (subscriber.nextSequence < firstSequence
                    && resumeSequence < endSequence
                    && subscriber.source.equals(blockSource)) {
                if (subscriber.nextSequence != UNKNOWN) {
                    subscriber.announce(SubscriptionStatus.GAP, resumeSequence);
                }
                subscriber.nextSequence = resumeSequence;
            }
            if (subscriber.isAnnounced
                    && subscriber.nextSequence >= firstSequence
                    && subscriber.nextSequence < endSequence) {
                subscriber.sink.sendEvents(events, (int) (subscriber.nextSequence - blockSequence));
                subscriber.nextSequence = endSequence;
                subscriber.leaveReplayIfCaughtUp();
                if (subscriber.source.equals(replay) && pacer.isCongested(subscriber.sink)) {
                    pauseReplay(subscriber);
                    hasPaused = true;
                }
            }
            subscriber.leaveReplayIfCaughtUp();
        }
        publisher.releaseBlock(events);
        if (hasPaused && replay.subscriberCount > 0) {
            // The other subscribers may be far ahead of the paused one.
            requestReplay();
        }
    }

    private Upstream getUpstream(FeedChannel channel) {
        return channel.equals(live.channel) ? live : replay;
    }

    /** The stream stays registered while a start is pending, so that no later subscription mistakes it for its own. */
    private void reportIfUnused() {
        if (subscribers.getSize() == 0 && live.pendingStartCount == 0 && replay.pendingStartCount == 0) {
            onUnused.run();
        }
    }
}
