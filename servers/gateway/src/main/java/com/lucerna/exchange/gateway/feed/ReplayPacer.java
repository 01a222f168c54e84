package com.lucerna.exchange.gateway.feed;

import java.util.ArrayDeque;

/** Holds the replays whose sinks have too much unread output, so that a long replay does not end its connection. */
final class ReplayPacer {
    private record PausedReplay(Subscription subscription, Runnable resumer) {}

    private final ArrayDeque<PausedReplay> pausedReplays = new ArrayDeque<>();
    private final long maxQueuedBytes;

    ReplayPacer(long maxQueuedBytes) {
        this.maxQueuedBytes = maxQueuedBytes;
    }

    boolean isCongested(FeedSink sink) {
        return sink.getQueuedBytes() > maxQueuedBytes;
    }

    void addPaused(Subscription subscription, Runnable resumer) {
        pausedReplays.add(new PausedReplay(subscription, resumer));
    }

    /** Resumes the replays whose sinks have read most of their output, and forgets the cancelled ones. */
    void resumeReplays() {
        for (int count = pausedReplays.size(); count > 0; count--) {
            PausedReplay paused = pausedReplays.removeFirst();
            if (!paused.subscription().isActive()) {
                continue;
            }
            if (paused.subscription().sink.getQueuedBytes() > maxQueuedBytes / 4) {
                pausedReplays.add(paused);
            } else {
                paused.resumer().run();
            }
        }
    }
}
