package com.lucerna.exchange.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.gateway.feed.ResumableStream.Subscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;

/** Serves the subscribers that are behind, as fast as their sinks read. A sink's subscribers take turns. */
final class ReplayScheduler {
    /** A page has about 256 KiB, so the pages in flight fit between the two limits of a sink's queue. */
    private static final int MAX_PAGES_PER_SINK = 16;

    /** Bounds what one duty cycle copies from the backlogs for a sink. */
    private static final int MAX_BYTES_PER_TURN = 1 << 20;

    private static final class SinkReplays {
        final FeedSink sink;
        final SequencedSet<Subscriber> waitingSubscribers = new LinkedHashSet<>();
        int pageCount;

        SinkReplays(FeedSink sink) {
            this.sink = sink;
        }
    }

    final EventBacklog.Budget backlogBudget;
    private final Map<FeedSink, SinkReplays> replaysBySink = new LinkedHashMap<>();
    private final SequencedSet<ResumableStream> startedStreams = new LinkedHashSet<>();
    private final long maxQueuedBytes;
    private final RandomGenerator random;
    private boolean isTurnDue;

    ReplayScheduler(long maxQueuedBytes, long maxBacklogBytes, RandomGenerator random) {
        backlogBudget = new EventBacklog.Budget(maxBacklogBytes);
        this.maxQueuedBytes = maxQueuedBytes;
        this.random = random;
    }

    /** Returns whether {@code sink} may get another block. */
    boolean hasRoom(FeedSink sink) {
        return sink.getQueuedBytes() <= maxQueuedBytes;
    }

    void addSubscriber(Subscriber subscriber) {
        if (!subscriber.isScheduled) {
            subscriber.isScheduled = true;
            isTurnDue = true;
            replaysBySink
                    .computeIfAbsent(subscriber.sink, SinkReplays::new)
                    .waitingSubscribers
                    .add(subscriber);
        }
    }

    /** Forgets a cancelled subscriber, unless its page is in flight. */
    void removeSubscriber(Subscriber subscriber) {
        if (subscriber.isScheduled) {
            requireNonNull(replaysBySink.get(subscriber.sink))
                    .waitingSubscribers
                    .remove(subscriber);
        }
    }

    /** Without progress, the source lags or the sink is full, and the next request waits for {@link #scheduleRetry}. */
    void completePage(Subscriber reader, boolean hasProgress) {
        SinkReplays replays = requireNonNull(replaysBySink.get(reader.sink));
        startedStreams.remove(reader.getStream());
        replays.pageCount--;
        reader.isScheduled = reader.isBehind();
        if (reader.isScheduled) {
            replays.waitingSubscribers.add(reader);
        }
        isTurnDue |= hasProgress;
    }

    /** A position on a channel of pages ends each page that has started there. */
    void onPosition(FeedChannel channel, long position) {
        if (!startedStreams.isEmpty()) {
            List.copyOf(startedStreams).forEach(stream -> stream.onPosition(channel, position));
        }
    }

    void recordPageStart(ResumableStream stream) {
        startedStreams.add(stream);
    }

    boolean hasStartedPage(FeedChannel channel) {
        return startedStreams.stream().anyMatch(stream -> stream.hasStartedPage(channel));
    }

    void scheduleRetry() {
        isTurnDue = !replaysBySink.isEmpty();
    }

    /** A stream has one page in flight, which serves every cursor in its range. A random order of the sinks starves none. */
    void continueReplays() {
        if (!isTurnDue) {
            return;
        }
        isTurnDue = false;
        List<SinkReplays> candidates = new ArrayList<>(replaysBySink.values());
        Collections.shuffle(candidates, random);
        for (SinkReplays replays : candidates) {
            continueReplays(replays);
            if (replays.pageCount == 0 && replays.waitingSubscribers.isEmpty()) {
                replaysBySink.remove(replays.sink);
            }
        }
    }

    private void continueReplays(SinkReplays replays) {
        long endQueuedBytes = Math.min(maxQueuedBytes / 4, replays.sink.getQueuedBytes() + MAX_BYTES_PER_TURN);
        int blockedCount = 0;
        while (blockedCount < replays.waitingSubscribers.size() && replays.sink.getQueuedBytes() <= endQueuedBytes) {
            Subscriber subscriber = replays.waitingSubscribers.removeFirst();
            if (!subscriber.isBehind()) {
                subscriber.isScheduled = false;
            } else if (subscriber.tryReadBacklog()) {
                isTurnDue = true;
                replays.waitingSubscribers.add(subscriber);
            } else if (replays.pageCount < MAX_PAGES_PER_SINK && subscriber.tryRequestPage()) {
                replays.pageCount++;
            } else {
                blockedCount++;
                replays.waitingSubscribers.add(subscriber);
            }
        }
    }
}
