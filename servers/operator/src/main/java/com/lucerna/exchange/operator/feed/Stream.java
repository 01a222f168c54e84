package com.lucerna.exchange.operator.feed;

import java.util.Arrays;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One market's or account's stream, or that of all fills: its newest record and its subscribers. */
final class Stream {
    static final long NO_RECORD = -1;
    private static final FeedLink[] NO_SUBSCRIBERS = {};

    /** The id of the market or account, or 0 for the fills. */
    final int key;

    /** The {@link StreamHistory} address of the newest record, which may have been overwritten. */
    long lastAddress = NO_RECORD;

    long lastSequence;
    long lastPosition;
    FeedLink[] subscribers = NO_SUBSCRIBERS;

    /** The addresses of the records that end a chunk, oldest first, or null before the first. A page is one chunk. */
    @Nullable
    LongArrayQueue chunkEnds;

    /** The number of records after the last chunk. */
    int openChunkSize;

    Stream(int key) {
        this.key = key;
    }

    void addSubscriber(FeedLink subscriber) {
        removeSubscriber(subscriber);
        subscribers = Arrays.copyOf(subscribers, subscribers.length + 1);
        subscribers[subscribers.length - 1] = subscriber;
    }

    void removeSubscriber(FeedLink subscriber) {
        for (int i = 0; i < subscribers.length; i++) {
            if (subscribers[i].equals(subscriber)) {
                subscribers[i] = subscribers[subscribers.length - 1];
                subscribers = Arrays.copyOf(subscribers, subscribers.length - 1);
                return;
            }
        }
    }
}
