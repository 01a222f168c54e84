package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stream of one market, of one account or of all fills, and its subscribers on this shard. Each subscriber has a
 * cursor, and gets a block of events only if the block's range contains that cursor and its sink has room. One whose cursor
 * is below that of the live events reads the {@link EventBacklog}, or else pages over a second channel, so it never delays
 * the others.
 *
 * <p>A cursor is a sequence number. For fills it is an input position, and a block is delivered whole, so at least once.
 */
final class ResumableStream {
    private static final long UNKNOWN = 0;
    private static final int MAX_BLOCK_BYTES = 64 << 10;

    /** The events that one channel delivers, collected into blocks. */
    private final class Upstream {
        FeedChannel channel;
        boolean isStartPending;
        boolean isStarted;

        /** The cursor at the start of {@link #block}, or of the next block. */
        long cursor;

        @Nullable
        EventBlock block;

        Upstream(FeedChannel channel) {
            this.channel = channel;
        }

        void appendEvent(long sequence, DirectBuffer buffer, int offset, int length) {
            if (block != null
                    && !isFills
                    && (sequence != cursor + block.getEventCount() || block.getLength() >= MAX_BLOCK_BYTES)) {
                publishEvents();
            }
            if (!isStarted) {
                return;
            }
            if (block == null) {
                block = publisher.acquireBlock(ResumableStream.this);
                cursor = isFills ? cursor : sequence;
            }
            block.appendEvent(buffer, offset, length);
        }

        /** Fills wait for the position that ends their range. */
        void publishEvents() {
            if (block != null && !isFills) {
                publishRange(cursor + block.getEventCount());
            }
        }

        void publishRange(long endCursor) {
            long startCursor = cursor;
            cursor = Math.max(cursor, endCursor);
            long minCursor = Long.MAX_VALUE;
            for (int index = 0; index < subscribers.getSize(); index++) {
                Subscriber subscriber = subscribers.get(index);
                subscriber.offerRange(block, startCursor, endCursor);
                minCursor = Math.min(minCursor, subscriber.cursor);
            }
            backlog.removeRangesBefore(minCursor);
            if (equals(live) && Math.max(minCursor, liveCursor) < endCursor) {
                backlog.appendRange(block, startCursor, endCursor);
            }
            discardBlock();
            if (equals(live)) {
                advanceLiveCursor(endCursor);
            } else if (pageReader != null && (pageReader.cursor != cursor || !pageReader.isBehind())) {
                // A relay, or an operator of an earlier release, sends events until the unsubscribe.
                endPage();
            }
        }

        void discardBlock() {
            if (block != null) {
                publisher.releaseBlock(block);
                block = null;
            }
        }

        void unsubscribe() {
            isStarted = false;
            discardBlock();
            channel.unsubscribe(kind, key);
        }
    }

    final class Subscriber extends Subscription {
        /** Whether the {@link ReplayScheduler} holds it, in a queue or as the reader of a page. */
        boolean isScheduled;

        private long cursor;
        private boolean isAnnounced;

        private Subscriber(FeedSink sink, long cursor) {
            super(sink);
            this.cursor = cursor;
        }

        boolean isBehind() {
            return cursor < liveCursor && isActive();
        }

        /** Sends the next range, and returns false if the backlog does not hold it. The sink must have room. */
        boolean tryReadBacklog() {
            EventBacklog.Range range = backlog.findRange(cursor);
            if (range != null) {
                offerRange(range.events.getEventCount() == 0 ? null : range.events, range.startCursor, range.endCursor);
            }
            return range != null;
        }

        ResumableStream getStream() {
            return ResumableStream.this;
        }

        /** Returns false if the stream has a page in flight, or no link for one. */
        boolean tryRequestPage() {
            if (pageReader != null || !page.channel.requestPage(kind, key, cursor)) {
                return false;
            }
            pageReader = this;
            pageStartCursor = cursor;
            page.cursor = cursor;
            page.isStartPending = true;
            return true;
        }

        private void offerRange(@Nullable EventBlock events, long startCursor, long endCursor) {
            if (cursor < startCursor || cursor >= endCursor || !replays.hasRoom(sink)) {
                return;
            }
            announceStart();
            if (events != null) {
                sink.sendEvents(events, isFills ? 0 : (int) (cursor - startCursor));
            }
            cursor = endCursor;
            hasNewOutput = true;
            if (isFills) {
                sendReply(SubscriptionStatus.ACTIVE);
            }
        }

        private void followLiveCursor() {
            cursor = cursor == UNKNOWN ? liveCursor : cursor;
            if (cursor < liveCursor) {
                replays.addSubscriber(this);
            } else {
                announceStart();
            }
        }

        private void announceStart() {
            if (!isAnnounced) {
                sendReply(SubscriptionStatus.ACTIVE);
            }
        }

        private void sendReply(SubscriptionStatus status) {
            isAnnounced = true;
            sink.sendSubscriptionReply(FeedKind.get(kind.value()), key, status, cursor);
        }

        @Override
        long findIdleCursor() {
            return isAnnounced && live.isStarted && !isBehind() ? cursor : NOT_IDLE;
        }

        @Override
        void remove() {
            subscribers.remove(this);
            replays.removeSubscriber(this);
            if (subscribers.getSize() == 0 && page.isStarted) {
                endPage();
            }
            closeIfUnused();
        }
    }

    private final StreamKind kind;
    private final int key;
    private final boolean isFills;
    private final Runnable onUnused;
    private final Upstream live;
    private final Upstream page;
    private final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
    private final EventBacklog backlog;
    private final BlockPublisher publisher;
    private final ReplayScheduler replays;
    private final PageSources pageSources;

    /** The operators that have not been asked for the page in flight, once the present source has refused it. */
    private final ArrayDeque<FeedSource> untriedSources = new ArrayDeque<>(0);

    /** The cursor after the last live event. It never falls, although a new source may lag behind the previous one. */
    private long liveCursor;

    /** An input position through which the stream has no event from {@link #liveCursor} on, or 0. */
    private long resumePosition;

    /** The live start named no sequence number, and is completed by a {@link SequenceQuery} or by the next event. */
    private boolean awaitsSequence;

    private @Nullable Subscriber pageReader;
    private long pageStartCursor;
    private boolean isClosed;

    ResumableStream(
            StreamKind kind,
            int key,
            FeedChannel liveChannel,
            PageSources pageSources,
            BlockPublisher publisher,
            ReplayScheduler replays,
            Runnable onUnused) {
        this.kind = kind;
        this.key = key;
        this.publisher = publisher;
        this.replays = replays;
        this.onUnused = onUnused;
        backlog = new EventBacklog(replays.backlogBudget);
        isFills = kind == StreamKind.FILLS;
        live = new Upstream(liveChannel);
        this.pageSources = pageSources;
        page = new Upstream(pageSources.primaryChannel);
        onChannelOpen(liveChannel);
    }

    /** Subscribes from {@code fromCursor}, or from the next event if that is 0. */
    Subscription subscribe(FeedSink sink, long fromCursor) {
        var subscriber = new Subscriber(sink, fromCursor);
        live.publishEvents();
        subscribers.add(subscriber);
        if (live.isStarted) {
            subscriber.followLiveCursor();
        }
        return subscriber;
    }

    void onChannelOpen(FeedChannel channel) {
        if (channel.equals(live.channel)) {
            live.isStartPending = channel.subscribe(kind, key, liveCursor, resumePosition);
        } else if (channel.equals(page.channel) && isOnFallback()) {
            sendFallbackRequest();
        }
    }

    void onChannelClose(FeedChannel channel) {
        publishBlocks();
        if (channel.equals(live.channel)) {
            resumePosition = live.isStarted ? Math.max(resumePosition, channel.getPosition()) : resumePosition;
            live.isStartPending = false;
            awaitsSequence = false;
            live.unsubscribe();
            closeIfUnused();
        } else if (channel.equals(page.channel)) {
            endOrRetryPage();
        }
    }

    /** {@code startCursor} is 0 if the source does not know the stream's sequence number. */
    void onStart(FeedChannel channel, long startCursor, boolean hasGap) {
        Upstream upstream = getUpstream(channel);
        if (!upstream.isStartPending || !channel.equals(upstream.channel)) {
            return;
        }
        upstream.isStartPending = false;
        if (upstream.equals(page)) {
            startPage(hasGap);
        } else if (!hasGap && liveCursor != UNKNOWN) {
            startLiveEvents(isFills ? liveCursor : startCursor);
        } else if (startCursor != UNKNOWN) {
            startLiveEvents(startCursor);
        } else {
            awaitsSequence = true;
            sendSequenceQuery();
        }
        closeIfUnused();
    }

    private void startLiveEvents(long startCursor) {
        awaitsSequence = false;
        live.isStarted = true;
        advanceLiveCursor(startCursor);
        live.cursor = liveCursor;
    }

    private void advanceLiveCursor(long cursor) {
        liveCursor = Math.max(liveCursor, cursor);
        for (int index = 0; index < subscribers.getSize(); index++) {
            subscribers.get(index).followLiveCursor();
        }
    }

    private void startPage(boolean hasGap) {
        if (!hasGap) {
            page.isStarted = true;
            replays.recordPageStart(this);
            return;
        }
        if (!isOnFallback()) {
            untriedSources.addAll(pageSources.listFallbackSources());
        }
        tryNextSource();
    }

    private boolean isOnFallback() {
        return !page.channel.equals(pageSources.primaryChannel);
    }

    boolean hasStartedPage(FeedChannel channel) {
        return page.isStarted && page.channel.equals(channel);
    }

    /** A page that every operator refuses is the only cause of a gap. They may still hold the events of a later cursor. */
    private void tryNextSource() {
        if (pageReader == null || !pageReader.isBehind()) {
            endPage();
        } else if (!untriedSources.isEmpty()) {
            page.unsubscribe();
            page.channel = pageSources.acquireChannel(untriedSources.removeFirst());
            sendFallbackRequest();
        } else {
            for (int index = 0; index < subscribers.getSize(); index++) {
                Subscriber subscriber = subscribers.get(index);
                if (subscriber.cursor != UNKNOWN && subscriber.cursor <= pageStartCursor) {
                    subscriber.cursor = liveCursor;
                    subscriber.sendReply(SubscriptionStatus.GAP);
                }
            }
            endPage();
        }
    }

    /** If the link is not open yet, {@link #onChannelOpen} repeats this. */
    private void sendFallbackRequest() {
        page.isStartPending = page.channel.requestPage(kind, key, pageStartCursor);
    }

    /** Another operator's page without an event counts as refused, because that operator may lag for good. */
    private void endOrRetryPage() {
        if (isOnFallback() && page.cursor <= pageStartCursor) {
            tryNextSource();
        } else {
            endPage();
        }
    }

    private void endPage() {
        Subscriber reader = pageReader;
        if (reader != null) {
            pageReader = null;
            page.isStartPending = false;
            page.unsubscribe();
            page.channel = pageSources.primaryChannel;
            untriedSources.clear();
            replays.completePage(reader, /* hasProgress= */ reader.cursor > pageStartCursor);
            closeIfUnused();
        }
    }

    /** Does nothing unless the live start awaits its sequence number. */
    void sendSequenceQuery() {
        if (awaitsSequence) {
            SequenceQuery.sendQuery(live.channel, kind, key);
        }
    }

    void onNextSequence(long nextSequence) {
        if (awaitsSequence) {
            startLiveEvents(nextSequence);
        }
    }

    void onEvent(FeedChannel channel, long sequence, DirectBuffer buffer, int offset, int length) {
        if (channel.equals(live.channel)) {
            onNextSequence(sequence);
        }
        Upstream upstream = getUpstream(channel);
        if (channel.equals(upstream.channel)) {
            upstream.appendEvent(sequence, buffer, offset, length);
        }
    }

    /** Handles the end of a page, or of a range of live fills: {@code channel} has delivered the stream through {@code position}. */
    void onPosition(FeedChannel channel, long position) {
        Upstream upstream = getUpstream(channel);
        if (!upstream.isStarted || !channel.equals(upstream.channel)) {
            return;
        }
        if (isFills) {
            upstream.publishRange(position + 1);
        }
        if (upstream.equals(page)) {
            page.publishEvents();
            endOrRetryPage();
        }
    }

    /** Delivers the collected events, if there are any. A subscriber that reaches the live block by the page's gets both. */
    void publishBlocks() {
        page.publishEvents();
        live.publishEvents();
    }

    private Upstream getUpstream(FeedChannel channel) {
        return channel.equals(live.channel) ? live : page;
    }

    /** The stream stays registered while a start is pending, so that no later request mistakes that start for its own. */
    private void closeIfUnused() {
        if (subscribers.getSize() == 0 && !live.isStartPending && pageReader == null && !isClosed) {
            isClosed = true;
            awaitsSequence = false;
            live.unsubscribe();
            backlog.removeRangesBefore(Long.MAX_VALUE);
            onUnused.run();
        }
    }
}
